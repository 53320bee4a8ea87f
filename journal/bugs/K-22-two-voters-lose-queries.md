# K-22. Two voters lose acknowledged queries

**Fixed.** With two voters, an empty disk without its mark waits for an operator.

## How it showed

Found by the model that wrote recovery: a replaced machine ran again beside an emptied disk, and `SeededFaultsTest` lost data on seed 200. That fault was then held back in the test (K-62), and limit A was widened.

## Cause

Only the other seat knows that a machine was replaced, and that is the disk which was lost.

## Fix

A disk cannot know that it has been replaced, so a roll call with an empty, rebooted machine needs two other disks. Four seats had the same fault: two of them could admit an empty disk, and then both lose theirs. That now takes three.

## Test

`SeededFaultsTest` holds no fault back any more. With two seats, 7 of 8,000 seeds lose data without the fix, and none with it. CI runs two of those, since seed 200 no longer stages the fault. Where two seats ask for a forced start it makes one, which must lose nothing. Limit A is as it was.
In `ScriptedFaultsTest`, `anEmptyDiskWaitsSince…` replaces a test that required the loss, and `theOnlyHalfThatCouldKnow…` has four seats. The two voters of `FixedSeatsIT.aNewcomerWithoutASeat…` now lose a disk twice: with its mark, after which they go on, and without it, which ends in a forced start.

## Cost

Replacing one of two voters' machines is a forced start. Replacing one of four needs the other three.
