# R-4404. In a rolling upgrade, an old leader finishes the epochs that a switch owes to an upgraded home

**Open.** Found by a model that tested the fixes of backlogs and had not written them, on real processes.

## How it showed

One coordinator was upgraded, and the leader was of `eb42b7bc`. A switch whose home was the upgraded one was cut off for 27 s, on a link that carries 1.35 times its reports. All 6 epochs of the cut lacked it for good. At 1.6 times none was lost.

## Cause

A new home tells of its switches' backlogs only in `PeerHeartbeat.debts`, which an old leader does not read. `first_needed_epoch` no longer has them.

## Fix

None has been tried. The tester proposed that, while the cluster's wire version is 9, a home put its own switches' first undelivered epoch into `first_needed_epoch`.

## Test

None. It needs a coordinator of the old release.
