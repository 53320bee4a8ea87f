# L-27. A disk from when a coordinator was the only voter splits the cluster

**Contained under another cluster id.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

If a coordinator is put back to a disk and a configuration file from when it was the only voter, and no coordinator that was added since reaches it within 2 s of its start, it goes on alone. It lacks all that was saved since, gives the same ids again and publishes epochs again. It stops when one of them reaches it, and an operator must then give up one of the two logs. Put back only the data directory, and keep every voter in its file.

## How it showed

An independent tester of operations grew a cluster from one voter to three, and had three queries acknowledged. The first machine was then put back to an image from before, while the other two were paused or down for 20 s.
It elected itself, listed none of the three, and acknowledged new queries under the same ids. When the others returned, all three were ready and nothing was logged, but the first kept other queries and answers than they had, for good.
A forced start leaves a sole voter too, so the same can follow one.

## Cause

1. A log that names one voter was admitted on the word of the configured voters alone, and the file was as old as the log.
2. Raft compares only terms and indexes. Both lives of the machine led in the same term, so different entries could look alike. Those that were replaced had been applied, and `Replica` skipped the replacements.

## Fix

The second cause is fixed, for any number of voters and whatever made the logs part.

- Each node keeps a `Trail` of the hash of its commands: at the first command of the last 256 terms, and at the last 4,096 commands. The former are also in `log/trail` and in each snapshot.
- Every append, heartbeat and poll carries two steps of it. A node takes no entry, heartbeat or snapshot that contradicts its own trail, and lets no applied entry be replaced. The two then stay apart, and both keep their logs.
- A sole voter stops when a coordinator of its history has applied something that its log lacks. Otherwise it would go on acknowledging beside the real cluster.

Setting the smaller side's log aside by itself was not chosen, since that log is the only copy of what it has acknowledged.

The first cause is narrowed. A sole voter waits 2 s to be polled, and dials whoever of its history polls it. If the others run and can reach it, even if they are only starting, it rejoins as any old disk does.

No fix is possible while they are silent. Its disk, its file and its network are then the same as those of a cluster of one that has restarted. Only a longer wait is left, which would be an outage at every restart of such a cluster, and still no proof.

## Test

`PartedLogsIT` has three cases on real processes, which all failed without the fix: the sole voter that went on, the one that meets voters which are starting, and a non-voter that holds what the voters lost. `TrailTest` checks that nodes of one log never differ.
`PartedLogsIT.anOldSoleVoterServesNothingWhileTheOthersAreAway` is marked as expected to fail.

In the tester's case, run once more, the first machine still acknowledged two queries alone. When the others returned it answered 503 and asked for an operator, and they kept their three.
Their answers then had no contributors for the 35 s that were watched. The switches' files named only the first machine, and they had probably taken its list of members. So the runbook says to restart them.

## Cost

A sole voter is ready up to 2 s later after a restart. Appends and heartbeats are about 50 bytes longer, and each command rewrites a file of up to 6 kB, with no sync. After a loss of power that file may be old, and the node then knows less until it has applied its log again.
A poll has a new form, so all coordinators must be upgraded together. Where logs have parted, a node now stays out until an operator acts.

## How it was closed

With [fixed seats](../recovery-with-seats.md), growth founds a new cluster. An image from before it still runs and serves, but under the old id, and it exchanges nothing with the grown cluster. `FixedSeatsIT.anImageFromBeforeGrowthRunsAsAnotherClusterAndHarmsNobody` shows it.
