# L-9. A coordinator whose store was at its default limit could not catch up by snapshot

## How it showed

Found by an independent review of the log and the saved state, at `71beb445`.

The store may take half of the disk. A coordinator that had been away kept its old snapshot and was sent a new one, which filled the disk.
It then waited for room for ever, with the unfinished transfer still on the disk.

## Cause

An unfinished transfer was dropped only when Raft started, which waited for room. Nothing ever made room for the new snapshot.

## Fix

Unfinished transfers are dropped whenever Raft stops, and as soon as the disk is full. A receiver refuses the first chunk of a snapshot that does not fit, and makes room if that can be enough.
It deletes `set-aside/`, and then its own snapshots, entries and store. It keeps its term and vote, so it needs no roll call while another voter is away.
That is safe because the receiver still elects no log older than the one it had. If the snapshot cannot fit, nothing is deleted, and `/readyz` says how much is needed. The default limit stays at half of the disk.

## Test

`CombinedFaultsIT.aNodeWhoseStateTakesHalfItsDiskCatchesUpBySnapshot`, which first showed the bug, now passes. `aNodeMakesRoomForASnapshotWhileAnotherVoterIsAway` and
`StoreErrorsTest.aDiscardedStoreHoldsNoFileAndNeverSaysThatARowIsAbsent` are new. A whole coordinator on a nearly full tmpfs also made room, caught up, and gave the same old answer as before.

## Cost

A coordinator that has made room serves no answers until the copy ends, and its disk counts as lost if it restarts meanwhile. Logs in `set-aside/` can now go without an operator.
