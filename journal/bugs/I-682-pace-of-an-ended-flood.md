# I-682. A quiet sFlow agent was taken for stalled just after a flood

**Fixed.**

## How it showed

Found by a model that ran a survey of random agents. One with two samples a second was `missing` from an epoch, 15 s after a flood had ended.

## Cause

It had no sample for one second. The samples that were expected in that gap came from a pace that still included the flood.

## Fix

They come from the pace of the last eight datagrams, if that is slower.
The rerun lost three other epochs: one empty turn of the timer doubles the gap, so a millisecond of jitter decided whether it was over twice the usual. It must now be 250 ms over.

## Test

`SflowHoldUpsTest.aQuietSecondIsNotJudgedByThePaceOfAFloodThatHasEnded` and `aQuietSecondIsNoStallForAMillisecondsJitter`.

## Cost

None.
