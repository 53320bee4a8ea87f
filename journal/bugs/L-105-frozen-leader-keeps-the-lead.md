# L-105. A leader with a frozen file system stops all answers

**Fixed.**

## How it showed

Found by a model that tested the log and had not written it. A freeze of 20 s made four epochs late.

## Cause

The thread that decided hand-overs first made a directory, which blocks on a frozen volume.

## Fix

`Watchdog` decides them, and touches no file. If a transfer fails, the leader resigns.

## Test

`ProgressIT.aLeaderWhoseStateAndSupervisorBothStandStillGivesWay` and `ProgressRulesTest`. On real processes, with the volume frozen for 20 s, answers then took at most 0.8 s.

## Cost

None.
