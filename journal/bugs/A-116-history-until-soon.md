# A-116. A history that ended just ahead said that there was no answer

**Fixed.** `--to` is read as a time after `--from`.

## How it showed

Found by a model that tested the clients and had not written them. At 21:24 it asked for `--from 21:21 --to 21:26`.

## Cause

A time without a date was the last time that the clock showed it, which was yesterday's 21:26.

## Fix

Such an end moves on by a day if it lies before the start. `incident list` had the same mistake.

## Test

`EpochTimesTest.aRangeEndsAfterItBegins`. The case was run again on real processes, and passed.

## Cost

None.
