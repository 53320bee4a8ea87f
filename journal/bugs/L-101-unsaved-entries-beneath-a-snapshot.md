# L-101. After a network cut, a coordinator serves other answers and never rejoins

**Fixed.** A log that contradicts a snapshot is dropped.

## How it showed

Found on real processes by a model that tested recovery and had not written it. A leader was cut off with one follower and requests in flight. It returned, was sent a snapshot, and led again. Its companion then served another revision 0.

## Cause

Ratis keeps a segment that ends beyond a received snapshot, whatever its term. So unsaved entries stayed beneath the snapshot, and were later handed out as committed.

## Fix

Once a received snapshot is checked, `RatisStateMachine` cuts back a log that has another entry in its place. Ratis then discards the rest.

Comparing only the snapshot's last entry would not mend disks that already hold such entries, since a later snapshot hides them. So each start keeps, beneath the snapshot, only entries of the snapshot's own term. One leader wrote all of those.

## Test

`PartedLogsIT.aDeposedLeaderKeepsNoUnsavedEntryBeneathASnapshot` and `LogDiskTest.entriesOfAnotherTermBeneathTheSnapshotGoAndThoseAfterThemStay` failed without the fix.

## Cost, and what remains

After the leader's restart, a follower that has been away since a term before the leader's snapshot needs a snapshot.
