# PF-2. A rolling restart keeps late reports out of some epochs for good

**Open.** If the coordinators restart one after another within about 40 s, reports that come late for that time never reach a revision. Routers that export flows are always late, so they can be absent from a few epochs.

## How it showed

A paused switch reported 19 s after the close. Meanwhile two coordinators of three had been restarted as the runbook says. The switch never came into any revision.

## Cause

`EpochWatermark` lets punctual switches drop their frames once the holders have copies. `Replication.restartFrom` sends a restarted holder only the epochs that still lack answers, so an epoch that is open to revision
loses a copy with each restart. A revision needs every earlier contributor's frames.

## Fix

None has been tried yet. While an epoch is open and lacks a switch, the switches should keep its frames, and send them again to a home that lacks them.

## Test

`OutagesTest.aLateReportIsRevisedAfterARollingRestart` is marked as expected to fail. `aLateReportIsRevisedAfterOneRestart` is its control.

## Cost

None, since nothing has been changed.
