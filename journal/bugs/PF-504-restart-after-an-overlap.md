# PF-504. A switch that had once run twice was late after its next restart

**Fixed.**

## How it showed

Found by a model that tested the core and had not written it. A switch's successor had been started before the old process was stopped. A minute later it was restarted, and then missed revision 0 for four epochs. Nothing was lost.

## Cause

The fix of [PF-305](PF-305-duplicate-that-pauses.md) never ceased to call the survivor a rival, so its successor's seals were held until it had been silent for 30 s.

## Fix

A process ceases to be a rival once all of its own are taken for dead (`Incarnations.hasRival`).

## Test

`DuplicateSwitchTest.aSwitchThatHasOutlivedItsRivalRestartsAsAnyOther`.

## Cost

None.
