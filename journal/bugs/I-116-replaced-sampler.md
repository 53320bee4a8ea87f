# I-116. A replaced sampler kept its router missing

**Fixed.** Its statement lapses.

## How it showed

Found by a model that tested the inputs and had not written them. The router was `missing` until the switch restarted.

## Cause

Old and new rates disagreed for ever.

## Fix

It lapses after three missed repeats, as a timeout does.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

None.
