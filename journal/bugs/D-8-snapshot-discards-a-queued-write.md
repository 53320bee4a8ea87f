# D-8. A follower never acknowledges again after a snapshot

**Fixed.**

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither, and then shown in one run of two.

## Cause

Installing a snapshot drops Ratis's queued writes without completing them, and each acknowledgement waits for those before it.

## Fix

A follower refuses a snapshot while writes are queued, and the leader offers it again.

## Test

`RatisDefectsTest.aFollowerThatIsOfferedASnapshotWhileWritesAreQueuedGoesOnAcknowledging`. The case on real coordinators passes too.

## Cost

A copy waits for the follower's disk.
