# L-49. A third voter can be added without an old voter's knowing, and one lost disk then loses data

**Changing the voters of a running cluster is withdrawn.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

The loss of data is fixed. If a third voter is being added while one of the other two crashes twice, and the other then loses its disk before the first is back, the two old voters go on without the newcomer, which can stay out. If all three then restart, they may elect nobody. Nothing saved is lost. Stop the newcomer, empty its data directory, and start all three again.

## How it showed

Found by an independent tester of the operator's tools ([record](../runs/testing-the-operators-tools-once-more.md)). It breaks P1, P2 and P11 of [the promises](../../lab/promises/PROMISES.md).

Of the voters A, B and C, C had left the log and was being put back: by `members add`, or by itself after its certificate had been revoked and rotated. Every configuration file listed all three.

1. B was killed as the change began. C was paused until A stepped down.
2. B was started, voted for A, and was killed before A had sent it anything. That moment is short, so A and C were paused for 70 ms.
3. A and C saved a query, and published epochs.
4. Both were killed. A was started with an empty disk, and B with its own.

A and B were ready in seconds. The query was a 404, the next one got its id, and a published epoch had another revision 0. When C was started, it stayed out.
If B's second crash came 2 s later, A and B waited for C, and nothing was lost.

## Cause

[Recovery](../../docs/recovery.md) relies on a change of voters being saved by a majority of the old ones. But a new leader of Ratis 3.3.0 names only the new voters in its first entry, even if the entry that began the change has not been saved.
That also caused [L-45](L-45-removed-voter-cannot-be-added-again.md). A and C are a majority of the three, but not of A and B, so they ended the change alone.

The roll call of A and B then had no reason to wait for C. It also takes in the voters that the files name, but `RejoinPolicy.unknownVoters` leaves out former voters, and B's disk had C as one.
Unlike [L-25](L-25-removed-voters-revive-an-old-log.md), this takes no old disk.

## Fix

A leader that is elected amid an addition to an even number of voters commits nothing until a majority of the old voters has its first entry. Until then it counts no follower's acknowledgement, and tells none that it has a majority, so none is ready.
`UnfinishedAddition` finds the change in the log, past the first entries of any leaders that got no further. So the rule outlasts restarts and further elections.

With real processes, on a machine whose load was 50 to 180:

| after step 2 | result |
| --- | --- |
| Before the fix | The query was lost, as above. |
| B returns, a query is saved, all stop, and step 4 follows | A and C were not ready until B was back. A and B waited for C, and the query was kept. |
| Step 4 follows at once | A and B went on, and C joined them. |
| Control: B's second crash comes 2 s later | A and B waited for C, and nothing was lost. |
| C is paused until A has been elected three more times, and step 4 follows | A and C were never ready. A and B went on, but C stayed out. |
| The same, and then all three restart | No leader in 15 s. With C's disk emptied, all three were ready and had every query. |

In an earlier run of the second row, before the rule about readiness was added, C called itself ready while nothing could be saved. That run left B running by mistake, and lost nothing. Three more were stopped early because the machine was overloaded. An addition to four voters was not run.

**What remains** is in the last two rows. C's vote still elects A, so their terms pass B's, and C's log ends in entries of those terms that were never committed. Once A's disk is lost, only C knows of them.
A leader ignores the later term of a member that it is adding, so C refuses it. And a roll call takes C's log for the newest, though A and B do not vote for a non-member.
By a reading of the code, A and B can also use one of those terms again, so that C's log [parts from theirs](../../docs/recovery.md). That was not seen.

Keeping the newcomer from standing would not do, since a roll call can bind the others to its log. No other fix for this part was tried.

## Test

In `UnfinishedChangeTest`, `aNewLeaderNeedsTheFormerVotersUntilTheyHaveSavedTheChange` and `andSoDoesTheLeaderAfterIt` fail without the fix, because the leader commits with the newcomer alone.
The first used to require that the leader's members still named the old voters. The fix leaves Ratis's entry as it is, so the test now checks the commit itself.
`onceTheChangeIsSavedAnyMajorityOfTheNewVotersWillDo` checks that the rule ends. `untilThenTheNewcomersVoteWinsNoElection` is marked as expected to fail, and shows what remains.
[An independent tester](../runs/testing-the-fix-for-unfinished-additions.md) reran the case, which lost nothing, and found no harm from the fix in changes from two voters to five, restarts, an upgrade, a forced start or a restore.

## Cost

After an election amid the addition of a third voter, nothing is saved until both old voters run, as in Raft's own joint consensus. For a fifth it takes three of the four. That also holds for a leader that cannot tell that the change was saved, because its predecessor stopped just after committing its first entry.
No format or message changes. A new leader reads the headers of its uncommitted entries once, if a change of members or a leader's first entry is among them.

## How it was closed

With [fixed seats](../recovery-with-seats.md), a newcomer never votes, whatever the files say, and `UnfinishedAddition` is deleted. `FixedSeatsIT.aNewcomerWithoutASeatMakesNoMajorityAndStaysInWhenADiskIsLost` shows it.
