# I-682. A quiet sFlow agent was taken for stalled just after a flood

**Fixed.**

## How it showed

Found by a model that ran a survey of random agents. One with two samples a second was `missing` from an epoch, 15 s after a flood had ended.

## Cause

It had no sample for one second. The samples that were expected in that gap came from a pace that still included the flood.

## Fix

They come from the pace of the last eight datagrams, if that is slower.

## Test

`SflowHoldUpsTest.aQuietSecondIsNotJudgedByThePaceOfAFloodThatHasEnded`.

## Cost

None.
