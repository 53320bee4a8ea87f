# R-4402. A restart beside a long-dead switch and a dead coordinator stopped every series for ten minutes

**Fixed.** Found by a model that tested the fixes of backlogs and had not written them, on real processes. It is what was left of [PF-4101](PF-4101-dead-switch-beside-a-dead-coordinator.md).

## How it showed

One switch had been dead from the start. One coordinator died, and later the other two restarted. That minute's point was still absent 152 s after its end.

## Cause

A new process presumes that every unheard switch has just fallen silent, and that every unreached coordinator has just gone. Together they looked like a site's cut.

## Fix

The log tells them apart. A site's cut holds the first unfinished epoch at its start, so its switches are in the answers of the epoch before. A switch that is not there had left earlier, and gets only the 90 s of any silent switch.

## Test

`OutagesTest.aRestartBesideALongDeadSwitchAndADeadCoordinatorKeepsNoEpochOpenForLonger`, beside `aSwitchThatIsCutOffWithACoordinatorLosesNoEpochThoughTheOthersRestart`.
