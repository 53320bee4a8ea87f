# L-43. After the restore of a snapshot of `71beb445`, the restore of a later one split the cluster

**Joining without an order is withdrawn, and a stray disk is contained under its own cluster id.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

A cluster has no identity if it was forced to start under `71beb445`, or restored from a snapshot of that code. If a later snapshot that names one is then restored, the others join only if most of them are starting at once, and the cluster splits if they get to work first. And if one member starts on the disk of another cluster's forced sole voter while each of the others is starting, down or out of reach, they can all set their logs aside, where they are kept, and copy the stray's. Start the restoring coordinator first and then all the others, and never give a member another cluster's disk.

## How it showed

Found by an independent tester of the operator's tools ([record](../runs/last-test-of-the-operators-tools.md)).

A cluster was upgraded, and a snapshot from before the upgrade was restored. Then a snapshot from after the upgrade was restored, as the runbook says.
In one run the restoring coordinator went on alone while the other two kept their history. Both sides gave 201s and published the same epochs. In another run the restore was undone without a word.

## Cause

The first snapshot named no cluster, so every disk's identity became unknown. The second named one. A history of unknown identity replaced any earlier one, but a named history did not replace an unknown one, so they counted as two clusters.

## Fix

Disks of unknown identity also join a later history that a forced start or a restore began, if it looks as the runbook's restore does: all of them are only starting, and its holder is at work or a sole voter.
A cluster's first history is never taken for one, so a coordinator that was formed anew by mistake takes over nothing.

The first form of the fix had neither condition. [A tester of it](../runs/testing-the-last-fixes-for-recovery.md) showed that any stray disk from a cluster that had once been forced made a working majority set its logs aside.
[A tester of the second form](../runs/testing-the-last-corrections.md) showed that a node which had only lost its majority did so too, and that one disk alone does not join a restore.
What remains would need each disk to remember the identity that it had before. That has not been tried.

## Test

`RejoinPolicyTest.aRestoreThatNamesItsClusterReplacesAHistoryOfNoKnownCluster` fails without the fix. `aStrayThatWasOnceForcedDoesNotReplaceSuchAHistoryAtWork` and `norOneThatIsStartingIfTheStrayHasOtherVoters` fail with its first form.
`norOneThatHasOnlyLostItsMajority` fails with its second.
`norIfItHasNone` and `oneDiskOfNoKnownClusterJoinsSuchARestoreWithoutTheThird` are marked as expected to fail.
That tester ran the first case again on real processes, once with each form of the fix, and all three joined one history.
[Another independent tester](../runs/testing-the-last-corrections.md) reran the first case and the stray disk's with the second form, and both passed, but two other cases failed.
[An independent tester of the final code](../runs/testing-the-final-code.md) reran the first case and that with one member down, and both passed, but the stray won while the member at work was paused.

## Cost

The stray disk of the open case is new with this fix. It was kept because the old bug took only the runbook's own steps.

## How it was closed

With [fixed seats](../recovery-with-seats.md), every disk has a cluster id, and each restore draws another. No node sets a sound log aside unless it is told to. `ClustersIT.twoRestoresOfOneBackupServeNothingUntilOneIsChosen` and `aStrayDiskTakesOverNeitherStartingNodesNorAnEmptyOne` show it.
