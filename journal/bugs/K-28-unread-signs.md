# K-28. Three signs of a miscount went unread

**Fixed.** Each is read.

## How it showed

Found by a model that reviewed the project's record and code. Each was wrong in 8 epochs of 8.

## Cause

Elements 23 and 24, ports' bytes, and absent nanoseconds in NetFlow v5 were ignored.

## Fix

The first go into the bound, the second are balanced, and the third is placed as v9 is.

## Test

`MisleadingRecordsTest`, `SflowPortCountersTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Wider bounds where out counts differ.
