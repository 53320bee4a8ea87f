# K-33. A race in Ratis restarts a slow follower's log

**Fixed.**

## How it showed

`CombinedFaultsIT.aCopyThatOutlastsTwoSnapshotsEnds` failed with it once.

## Cause

Ratis raises its commit index without the lock once it has waited a second, so the later of two threads can lower it, and throws.

## Fix

`RatisWorkarounds` gives the log an index that only rises.

## Test

`RatisDefectsTest.aCommitThatIsOvertakenLowersNothing`.

## Cost

One more private field of Ratis is replaced.
