# PF-817. After a power cut, a duplicate switch stopped all answers

**Fixed.** A reading too many now only raises the quorum for the time by one.

## How it showed

Found on real processes by a model that tested the core and had not written it. Three of twenty enrolled switches existed, and one ran twice, with two homes. After a reboot of all, nothing was published, though every switch was back.

## Cause

[L-607](L-607-moving-switch-counts-twice.md)'s fix took no proof of the time while the homes' readings outnumbered the switches. With a duplicate they always do.

## Fix

Each surplus reading may be a second one of a fast switch, so the proof takes as many more.

## Test and cost

`ClusterTimeTest.aProofTakesMostOfAllSwitches`. No cost is known.
