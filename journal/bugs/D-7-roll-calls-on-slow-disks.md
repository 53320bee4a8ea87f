# D-7. On slow disks, voters spoil each other's roll calls

**Fixed.**

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. Five voters were ready after 66 and 71 s.

## Cause

A node answered no poll while Raft started, and polls gave up before two syncs were done.

## Fix

See [starting on slow disks](../starting-on-slow-disks.md).

## Test

`CombinedFaultsIT.fiveDisksThatTakeHalfASecondToSyncStillElectALeader`. With the watchdog it took 43 s in one run, with its set-up, on four shared cores.

## Cost

Beside a stalled peer, each poll of a start can take 3 s.
