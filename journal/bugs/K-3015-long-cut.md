# K-3015. A cut of over 40 s lost all but its last 40 s

**Fixed for cuts of up to 90 s.** Found by a model that read the project's record and had not written it. The docs had called it a limit.

## How it showed

A cut of 60 s lost 3 of 12 epochs, though the switch still had them.

## Cause

A silent switch had no claim.

## Fix

It has one for 90 s ([the design](../owed-reports.md)). With the revision's 10 s and a tick, that is as long as a series' point may wait. **A longer cut still keeps only its last 40 s.** No node can tell it from a death, and a point is due within 120 s and never changes.

## Test

`UnhealthyFleetTest.aSwitchLosesNothingInACutOfUpToNinetySeconds`, and `OutagesTest.aDeadSwitchKeepsNoEpochOpenBeyondItsTime`. `aSwitchLosesNothingInACutOfFiveMinutes` is marked.
