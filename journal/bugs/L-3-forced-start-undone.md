# L-3. A coordinator that missed a forced start undid it

## How it showed

Found by an independent review of the log and the saved state, at `71beb445`.

A was forced to start, saved five entries and restarted. C, which had been frozen, came back, and A set the new history aside for C's old one.
When all three started and one had the disk of a later trial, the two sound disks were set aside.

## Cause

A history had only a number. To tell a forced start from a stray disk, the rule preferred whichever history was at work, and otherwise the latest. Both halves could be wrong.

## Fix

A cluster has [an identity](../../docs/recovery.md), which forcing and restoring a snapshot keep. Within it the latest history always wins.
A node leaves its cluster only for one that most of its configured voters hold. Nodes that are at work look for a later history once a second, so two never go on side by side.
A data directory without an identity takes its first history's number.
A second reader found that starting disks of no known identity, as an earlier release leaves them after a forced start, were set aside for any one stray that was at work.
They now leave only for a cluster that most of their voters hold (`RejoinPolicyTest.aStrayAtWorkDoesNotTakeOverDisksOfNoKnownCluster`).

## Test

`CombinedFaultsIT.aNodeThatMissedAForcedStartDoesNotUndoIt` and `aStrayDiskTakesOverNothingWhenAllStart`, two cases of `HistoriesIT` in `consensus`, and `RejoinPolicyTest`.
The two original cases failed before, and pass now.
Data directories of 71beb445, with and without an earlier forced start, formed their cluster with nothing lost, and an empty disk joined it.

## Cost

One status request a second to each peer. A new file in the log's directory and in each snapshot.
A start that is forced by mistake behind a cut replaces the majority's history when the cut heals, where it used to do so at their next restart.
A snapshot from before the cluster was formed anew is no longer joined by disks of the new cluster: they must be emptied.
