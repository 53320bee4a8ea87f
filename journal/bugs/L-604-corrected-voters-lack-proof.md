# L-604. Voters whose slow clocks were put right lacked a proof of the time

**Fixed.** The proven time is the switches', whatever the voters' clocks say.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. The voters booted 2 s slow, one switch of two died, and the voters' clocks were put right. Answers stopped.

## Cause

The proven time rose no further than the voters'.

## Fix

It rises with most switches alone.

## Test and cost

`ProvenTimeTest`. It costs nothing.
