# K-33. A race in Ratis restarts a slow follower's log

**Open.** A starved follower's log may restart once and rejoin; the fix has no test yet.

## How it showed

`CombinedFaultsIT.aCopyThatOutlastsTwoSnapshotsEnds` failed with it once.

## Cause

Ratis raises its commit index without the lock once it has waited a second, so the later of two threads can lower it, and throws.

## Fix

`RatisWorkarounds` gives the log an index that only rises.

## Test

The race has not been staged. That test passes.

## Cost

One more private field of Ratis is replaced.
