# L-25. Removed voters and a very old disk revive an old log

**Fixed.** After every voter has rebooted, a log waits for the switches, and one later receipt stops it. What is left is [limit A](../../docs/recovery.md#limits). The last section says how, and those before it describe earlier releases.

**Removing voters is withdrawn. What remains is [limit A](../../docs/recovery.md#limits).** [Fixed seats](#how-it-was-closed) and [receipts](#switches-as-witnesses) say how. The sections before those describe `d24b93b8`.

Removed voters that run again, unrevoked and with no record of their removal, can still go on from the old log of a voter whose disk was put back, while the present voters are away. That log lacks all that was saved since, and the cluster stays split. It takes configuration files that are as old as that disk, a second disk that is old and not empty, or new voters whose names that disk has as former ones. Those in the roll call then see the same as in a harmless restart. Stop removed coordinators for good, and list them in `tls.revoked`.

## How it showed

Found by an independent review of what the journal and the docs admitted, as part of K-1.

This was found by reading, as part of K-1, and then reproduced on real processes of the log. Of the voters A, B and C, B was killed, and B and C were replaced by D and E. By then 36 entries had been acknowledged.
All were killed. A got its disk from before the change, and C an empty one. A, B and C were started, and served 3 of the 36 entries, although A's configuration named only A, D and E.
When D and E returned, they waited for an administrator to add them.

If C kept its disk, A waited for D and E, and nothing was lost. A change of voters is saved by a majority of the old ones, so a roll call of those learns of it, unless all of that majority have lost their disks or had them put back.

## Cause

A roll call is of the voters that the newest log among those present names. `RejoinPolicy` adds the configured voters only if that log names this node alone.

## Fix

If a voter in a roll call has lost its disk, and none is at work, the roll call also takes in every voter that any of their configuration files names, but for former voters. All of them wait, and say whose file it is and what to do.

- Each status has the voters in its node's file, with their addresses, so the others can ask them too.
- Each disk records in `log/former-voters` whom it has seen leave. A disk that is new, or of an earlier release, adds those that only its file names when it first catches up. So a file that is behind the log holds up nobody.
  The record lies in `log/` and goes with it, because one that outlived a damaged log could speak for entries that are gone.
- One absent voter is enough for the wait. Asking for a majority of the file would miss the replacement of one voter, which loses data in the same way.
- A crash record does not excuse the lost disk, since its holder may have been cut off before the change.
- The files of joiners and non-voters do not count, nor any while a cluster is being formed.

Three earlier attempts were not kept:

- A node waits if a majority of its configured voters are absent and unknown to the newest log, unless that log's holder is at work. A waited at first. But B and C counted its reply in their own roll call, and began to work, so it joined them.
- The same, with no exception. A then stayed out, and D and E returned with all 36 entries. But B and C still served the old 3, and A had not caught up 12 s later.
- Every node in the roll call waits, if a file has changed since its disk last recovered and a majority of it is absent. That fixed the case, and was taken back for the wait under [Cost](#cost). Lost data is worse than that wait, so the present fix accepts it.

**What remains.** In each of these cases the three hold the same as a cluster that must go on, so a rule that saved the one would stop the other.

| the past | looks the same as |
| --- | --- |
| every file is as old as A's disk | any restart with one lost disk |
| C's disk is old, and not empty | a restart with no harm at all, and a file that was edited for a change to come |
| A's or B's disk has D and E as former voters: they were voters once before, or only its file named them when it first caught up | a restart with one lost disk, and a file that is behind the log |

The first has no fix. The other two could be traded for a wait in those restarts, which was not done: it would stop clusters that have lost nothing, or whose files were merely never updated.
Nor can the split be healed afterwards without an operator, since each side may by then have acknowledged entries that the other lacks.

## Test

`RemovedVotersIT` runs real processes. `anOldDiskAndRemovedVotersDoNotReviveTheirLog` is the case above, and `norDoesOneRemovedVoter` has a single replacement. Both fail without the fix.
The others there have files that are behind the log, a joiner that only one file names, and a file that is ahead.
That last test was `aFileThatIsAheadOfTheLogHoldsUpNobody`, whose disks and files are those of the bug, so it had to change. It now requires the wait with its reason on all three, the way out, and no wait if no disk is lost or a majority is at work.

`RejoinPolicyTest` has each condition. Its `anOldDiskWithAFileAsOldWaitsForTheVotersThatItNeverKnew` is marked as expected to fail.

## Cost

A cluster now waits if three things hold together: no voter is at work, one has lost its disk, and a voter's file names a voter that is yet to be added and does not answer.
In that case it is no longer "ready in seconds" after a stop (P58 in [the promises](../../lab/promises/PROMISES.md)), and [recovery](../../docs/recovery.md#limits) lists one more wait (P59). Nothing is lost, and starting that voter or correcting the file ends it.
The runbook edits the files after a change, so its procedures do not lead there.

A file that is behind causes the same wait if no surviving disk has recorded the voter as a former one. That is so at the first start after the upgrade, if all are upgraded together and a disk is lost just then.

There is one more file, which is synced when a disk first catches up and when a voter leaves, and one more field in the status. A node of an earlier release ignores the field and does not wait.

## How it was closed

With [fixed seats](../recovery-with-seats.md), the nearest thing to a removed voter is a replaced machine. With it, an old disk and an empty one, the roll call fails if any of the three machines remembers the replacement or a later commit. If all three have rebooted, every disk that answers is older or empty, and they go on. The disk that knows better keeps its log.
`FixedSeatsIT.anOldDiskAnEmptyOneAndAReplacedMachineDoNotReviveTheirLog` and `bothLogsAreKeptIfThreeRebootedMachinesReviveTheirOldOne` show both.

## Switches as witnesses

Three old disks hold, bit for bit, what they would after a power cut before the replacement, so it takes a witness outside them. Making an empty disk wait for an operator, as for [two voters](K-22-two-voters-lose-queries.md), would leave that case, and would turn a power cut that costs one disk into a forced start.

Each home now gives its switches a receipt: the cluster, and the last committed entry. A switch process keeps the latest in `switches.receipt`, and shows it to any coordinator that does not serve.
A roll call waits until the voters have listened for 5 s, and fails if most receipts are beyond the newest log. That also covers a sole voter on an old disk, and three voters whose disks were all put back.
If all have rebooted and a disk is empty, which is the case that was reported, it waits for as long as no switch is heard.

- The median counts, so that one stolen switch key cannot stop every restart. A thief that is the only switch heard can hold a roll call up. The message names it, and `tls.revoked` ends that. Signed receipts would need a certificate in each, and were not built.
- The first version had each node ask its own switches. A new machine at an address that no switch knows would then have waited for ever, so the polls carry what each node has heard.
- Disks of an earlier release that are upgraded a second time are not held to the first history's receipts.

`ScriptedFaultsTest.threeVotersLoseNothingWhileTheSuccessorsDiskExists` now passes with the switch there or away, and `aPowerCutNeedsNoOperator` has the harmless cases.
`HistoriesIT.theSwitchesKeepOldDisksFromGoingOnAfterAPowerCut` runs the whole product, with the switches killed too.

It costs up to 5 s at a start that needs a roll call, about 55 bytes downstream for each receipt, and one unsynced write of 81 bytes a second in each switch process.
A cluster that loses a disk in a power cut now waits for one switch.

## An old log that grows

A model that tested the fix showed on real processes that an old log which saves as many entries as it lost, such as changes of destinations, overtook the receipts, since they were compared by index (T-702).
Terms would not tell either, since both histories begin the same next term. So a receipt now carries the claim of the log's `Trail`, by which coordinators already tell that their logs have parted.
A switch keeps a receipt that the log contradicts. `HistoriesIT.switchesThatBootAfterTheRollCallKeepOldDisksFromGoingOn` has the old log save 100 changes first.

## What remains

What remains is that every machine which answers is in a state that it was in before: each seat has an old disk, and the switches are away, or have lost their receipts too.
That is the state after a power cut at that earlier moment, in which the switches are slower to return. The cluster then serves what it has.
It [stops if the switches return](L-601-late-switches-are-ignored.md) with later receipts. Until then, the list of queries and a read of what it lacks are 503 (`QueriesTest.nothingIsCalledAbsentWhileTheSwitchesMayKnowOfIt`), which every cluster pays after a power cut.
[So is most else](L-961-old-log-shows-a-stale-state.md). Changes of switches, coordinators, tokens and revocations are still saved meanwhile, since retiring switches, and a token to do that with, are the operator's way out of the wait.

If the switches have lost their receipts too, there is no fix. Every running process then has the bytes that it had at the earlier moment, so it does what it would have done after a power cut then, and there promise 2 has it go on.
The same holds while most switches are away, if one that was cut off since before the copies has kept running. It proves the time, as it must after a reboot of the voters at that moment, and the old log publishes until [most switches return](O-812-a-carrier-of-the-time-ends-the-guard.md).
Two more ways were suspected by reading, and then reproduced and fixed: [a wiped non-voter](L-962-wiped-non-voter-gives-an-old-log-the-time.md), and [a snapshot](L-963-a-snapshot-hides-an-old-log.md).
By a reading, a receipt still shows nothing if both logs began its term with the same command, and the old log has saved 4,096 commands beyond it.
`ScriptedFaultsTest.norThreeThatHearNone` is marked as expected to fail, and `aPowerCutNeedsNoOperator` has its harmless twin.

## How the rest was closed

See [authenticated receipts](../authenticated-receipts.md). Three old disks that hear no switch now wait, a stale switch that kept running proves no time, and a minority with later receipts is no longer outvoted.
`ScriptedFaultsTest.threeOldDisksThatHearNoSwitchSaveNothing` is the test that was marked. `LateSwitchesIT` shows all three on real processes.
If every switch that is heard has lost its receipt or has an old one, the old log still goes on. Each running machine then has the bytes that it would have after a harmless power cut.
