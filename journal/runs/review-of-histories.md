# A second reader of histories, revocations and crash records

This covers the fixes of L-1 to L-5, L-10 and A-6. The runs had four cores of a 32-core machine whose load was 45 to 70.

## What broke

| finding | outcome |
| --- | --- |
| An old disk believed a revoked holder that answered first and claimed the disk's own history. So did an empty one while two of five voters were down | fixed, [L-2](../bugs/L-2-revoked-coordinator-takes-over.md) |
| A node that had joined a revoked holder's new cluster passed on that cluster's revocations | fixed, L-2 |
| A node that can hear of a revocation from nobody believes the revoked one | open, with an argument that no fix exists, L-2 |
| Starting disks of no known identity were set aside for one stray at work | fixed, [L-3](../bugs/L-3-forced-start-undone.md) |
| A forced start on a slow clock publishes epochs again | open, [L-5](../bugs/L-5-epochs-published-again.md) |
| A crash between the two moves of a forced start left no log | fixed, [L-15](../bugs/L-15-crash-in-a-forced-start.md) |
| A forced coordinator admitted no query while the others were down, as in 71beb445 | fixed, [L-16](../bugs/L-16-no-query-after-a-forced-start.md) |

The last was seen on real processes. The others were found by reading, and shown by unit tests that failed first.

## What held

- **Five coordinators on real processes,** in one run: two killed, and each of the other three then restarted or wiped in turn; all killed and two wiped; one frozen and one wiped;
  three killed and one restarted; a forced start that old and empty disks joined; all killed again. Each step was ready within 13 s, no query was lost, no id came twice, and no answer changed.
- **`RandomFaultsIT` with five voters,** 12 rounds of seed 7, after this reader's changes. So did the log's other fault tests but `UnderLoadIT`, which was not run, and `RunbookIT`, `ReplaceVoterIT` and the original case of the forged status.
- **L-1's test fails without its fix:** with the call of `beginHistory` taken out, `HistoriesIT` finds `q-2` given out twice. No other fix was taken out.
- **The security tests** on real processes: 25 of 25, before this reader's changes.
- **The order of syncs,** by reading only: `lineage` is durable before `history` and any snapshot, and `revoked` is replaced atomically and can be made again from the log.
- **L-4, L-10 and A-6,** by reading and by their tests. No order of events was found that leaves enough stale crash records.

## What now waits for an operator

Both are recorded costs, and each is the price of a fix.

- After a forced start, an empty disk waits until most of the voters in its file answer. This was seen with one of three forced, one wiped and one dead.
  To that disk, the case is the same as that of a revoked coordinator that was forced to start.
- If one of five voters survives, all the others must return.

A revoked holder that accuses the honest coordinators can also keep an empty or old disk waiting, until `tls.revoked` lists it.

## Changed tests

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `ClusterStateTest.aForcedStartReusesNoIdOrPositionAndOldAnswersStillStream` | yes: it expected an answer for the epoch of the forced start, which the lost history may have published | yes: it still lists every epoch exactly, and so now also shows that one is closed |
| `RejoinPolicyTest.aDiskFromAnotherClusterDoesNotTakeOver` | yes: it expected the two sound disks to count as lost | yes: it demands the exact admission into their history, and keeps the wait with one sound disk |

This reader changed two tests. The fake fleet of `StatsCoverageTest` no longer claims a majority while it is cut off, and `HistoriesIT` adds one more query.

## A second reading of the later fixes

A second reader took the later fixes of L-2, L-5, L-13, L-17, L-18 and K-1, on three cores of a machine whose load was 35 to 100.

**What broke, and is fixed.** The first three failed on real processes before their fixes.

- [L-2](../bugs/L-2-revoked-coordinator-takes-over.md): after a non-voter was retired and revoked, an honest node set aside the only log with the last saved entries.
- L-2: a voter that was away while another got a new certificate was kept from the third for good.
- [L-17](../bugs/L-17-passing-error-deletes-the-open-segment.md): on a file system without hard links, a coordinator could never start again.
- The checker excused every 410 of a stream after a forced start, for the rest of the run. It now does so only until the reader has seen the new history.

The node that keeps running through a revocation now has its own marked test, in which a sound node loses five saved entries.
One case still needs an operator: a node returns after its source was revoked, and the voters that know this are too few to overlap every majority.

**What held.**

- All of `CombinedFaultsIT` and `RecoveryIT` passed before these changes. The cases of `CombinedFaultsIT` for L-17 and `HistoriesIT` passed after them.
- `lab chaos --kinds forced-start --faults 2 --seed 5`, on two switches with 25 queries, passed with the stricter checker.
- The disk's budget goes by its size, not by what is free. One real coordinator on an idle network admitted all 500 queries of the mix on file systems of 10 GB and of 2 GB.
  `lab study admission --workload wide,seed=1` reserved about 3,900 keys for its 495 queries, which a disk of 1 GB allows.
- The cutting of a torn tail, a kill between the steps of a start, one-way cuts and five voters under a reliance, and the confirmation of a forced start were read, and no fault was found. They got no new runs.
- The simulation's tests passed but for two of `SimulationTest`, with full uplinks and in a tenfold storm, where a switch missed revision 0. Neither has a forced start or a real log.

**Changed tests.** Those that now confirm a forced start before they publish, the one that passes an epoch first, and `Replica.formed` keep all their assertions. `SavedStateFaultsTest` is stricter than it was.
The checker's other excuses apply only to what was acknowledged or first read during a forced start, and to the epochs that it spans.
