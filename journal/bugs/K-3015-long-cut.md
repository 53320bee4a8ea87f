# K-3015. A cut of over 40 s lost all but its last 40 s

**Open for cuts of over 90 s.** Found by a model that read the project's record and had not written it. The docs had called it a limit.

## How it showed

A cut of 60 s lost 3 of 12 epochs, though the switch still had them.

## Cause

A silent switch had no claim.

## Fix

It has one for 90 s ([the design](../owed-reports.md)). With the revision's 10 s and a tick, that is as long as a series' point may wait. **A longer cut still keeps only its last 40 s.** No node can tell it from a death, and a point is due within 120 s and never changes.

The docs excepted that as a limit, which it is only in part, and the exception is gone.

- **For a query with history, the promises conflict.** Its point is due in 120 s, never changes, and counts exactly each epoch's last revision.
- **Other queries could be revised later.** But one `first_revisable_epoch` serves all of them, and the log, the switches, alerts and series all go by it. A fix needs two, or must let every dead switch hold ten minutes of epochs open. [The disk](../open-epochs-on-disk.md) now has room for that. Neither was built.

## Test

`UnhealthyFleetTest.aSwitchLosesNothingInACutOfUpToNinetySeconds`, and `OutagesTest.aDeadSwitchKeepsNoEpochOpenBeyondItsTime`. `aSwitchLosesNothingInACutOfFiveMinutes` is marked.
