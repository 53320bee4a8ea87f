# L-111. A kill as a snapshot is put in place loses that disk

**Fixed.** The old snapshots are put back.

## How it showed

Found on real processes by a model that tested recovery and had not written it. With a third voter away, the killed node counted its disk as damaged, and the cluster waited.

## Cause

Ratis renames `sm/`, and then moves the received snapshot there. The next start deleted both as leftovers.

## Fix

`Snapshots.settleReplacement` puts the renamed directory back if there is no `sm/`.

## Test

`LogDiskTest.aKillBetweenTheTwoMovesOfASnapshotLeavesTheOldOne`.

## Cost, and what remains

The snapshot is sent again.
