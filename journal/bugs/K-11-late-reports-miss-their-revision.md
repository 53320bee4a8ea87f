# K-11. Late reports can miss their revision

**Open.** A report that is less than 30 s late may never reach a revision if the majority is then away for 40 s, or if all holders of that epoch restart.

## How it showed

In the simulation a switch was 6 s late, and the coordinators then lost each other for a minute. The epoch lacked that switch for good. `LATE_REPORTS` also broke in 4 of 22 epochs of a run with 4,000 switches, which is not explained.

## Cause

A revision needs every earlier contributor's reports, which are in memory only. `EpochWatermark` closes an epoch after 40 s, whether or not anything could be published in that time. Late frames get a sixteenth of a link.

## Fix

None has been tried yet. Keep an epoch open while a connected switch says that it holds frames of it. [PF-2](PF-2-rolling-restart-loses-late-reports.md) needs the same change.

## Test

`OutagesTest.aLateReportIsRevisedThoughTheMajorityIsThenAwayForAMinute` is marked as expected to fail.

## Cost

None, since nothing has been changed.
