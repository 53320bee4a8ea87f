# O-812. One carrier of the time let an old log go on for good

**Fixed.** Coordinators stop whenever most switches show that their log is old, and not only until the time is proven.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. All voters rebooted on old disks, and most switches returned after the roll call.
One more process had kept running: a non-voter with the whole log, or a switch that had been paused since before the copies. The cluster stayed ready, gave out an id again, and changed an answer.

## Cause

Receipts were read only until the time was proven, and any process that kept running proves that.

## Fix

Each receipt is checked when it is shown. A switch whose receipt the log lacks keeps it and is refused, so it goes on to tell the other coordinators.
A coordinator that is out of touch with the log, as that non-voter is, passes on no proof of the time.

The stale switch can still let an old log publish until most of the others are heard. That is part of [L-25](L-25-removed-voters-revive-an-old-log.md#what-remains), which is open.

## Test and cost

`LateSwitchesIT` and `ClusterTimeTest.onlyANodeInTouchWithTheLogPassesOnItsProof`. Whoever holds the keys of most switches can now stop a running cluster with false receipts, as they could with slow clocks.

## Later

Switches no longer carry the time, and false receipts stop nothing: see [authenticated receipts](../authenticated-receipts.md).
