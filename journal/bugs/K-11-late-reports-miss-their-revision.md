# K-11. Late reports can miss their revision

**A limit.** The deadline leaves no time to wait for more copies, and the answer says that it is `degraded`. Its marked tests now assert that.

If every copy of an earlier contributor's report is lost, a late report's revision can be `degraded` inside its envelope, and after a forced start or a restore it gets none.

A revision can also be late, while a report that it needs waits for a link or is at a coordinator that is away.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

In the simulation a switch was 6 s late, and the coordinators then lost each other for a minute. The epoch lacked that switch for good. `LATE_REPORTS` also broke in 4 of 22 epochs of a run with 4,000 switches, which is not explained.

## Cause

A revision needs every earlier contributor's reports, which were in memory only. `EpochWatermark` closed an epoch after 40 s, and the log's tick after 61 s, whether or not anything could be published in that time.

On full links there was a third cause. A switch that runs short of room discards frames that its home has acknowledged. If it then changes homes, its report is split between two coordinators and whole at neither.
Spare copies would join the parts, but the newest epoch's go first, so an old epoch's never got their turn.

## Fix

- The window of open epochs stands still while the log is out of touch or an answer is overdue, and for 10 to 40 s afterwards. A coordinator that has just started assumes that it has.
- An epoch stays open while its reports are in and its revision is still to be made, for up to four minutes.
- Heartbeats carry each coordinator's need, and a tick carries the leader's, so that neither a peer nor the log closes the epoch.
- Switches keep their frames and send them again, and restarted holders get theirs back: see [PF-2](PF-2-rolling-restart-loses-late-reports.md).
- After a long absence the window spans all of it for up to 40 s, and revisions are looked for only in its first and last 64 epochs. At first every epoch was looked at in every tick,
  at a cost that grew with the square of the absence, which would have stalled the returning coordinator (`LongAbsenceTest`).

- `SavedReports` writes an epoch to `reports/` in the data directory if it is still held when its answers are out, or when its deadline has passed. A start reads it back as spare copies, less those of revoked certificates.
- A second reader found that a whole epoch was synced at once, so that on a slow disk the log waited behind it and answers were up to 45 s late. The write also held the epoch's memory for as long as the disk stalled.
  Now one copied slice of 4 MB is written at a time, and nothing is begun or deleted from a second before a close until the answers are out.
- A coordinator that started with a slow clock deleted its files, as being from the future. They now wait for the cluster's time.
- A home that gets a seal with a gap says so, and whoever holds the lacking frames sends them ahead of all spare copies.

What is left has five parts.

- **Every copy is destroyed,** on the disks and at the switch, or the only one is on a coordinator that is away. No fix is possible: a revision states bounds over all its contributors' records, and nothing within reach has those records.
- **All holders die before the write.** Writing each frame before it is acknowledged would close that. It was not tried: it would put all of a fleet's reports on the log's disk in every epoch, at the moment when the answers are committed.
  The frames that a restarted coordinator takes before it has caught up ([PF-12](PF-12-restarted-coordinator-stores-nothing.md)) are not written either.
- **Memory runs short.** An epoch that is dropped from memory is dropped from the disk too. Next, read it back for its revision.
- **The disk cannot take it, or it is not read back.** A disk that is too slow for an epoch between two closes, or that is at the files' limit, protects no whole epoch.
  A revoked certificate's frames are never read back, since a start cannot tell a contributor's from those of a thief whose replacement contributed.
- **A start is forced, or a backup restored.** This now makes [another cluster](../new-clusters.md), which owes no revision of the old one's answers. It closes every earlier epoch to revisions, so reports and exports that were still due never come in. That broke `EXPORTS` in [one epoch of 22](../runs/review-of-saved-reports.md).
  No fix is possible for an epoch that the lost history may have revised: the new one cannot tell whether a client has read a revision of that number, and a second would differ from it.

The first three of those fixes have since been replaced by [one fact in the log](../finished-epochs.md). The run with 4,000 switches has not been repeated.

## Test

`OutagesTest.aLateReportIsRevisedThoughTheMajorityIsThenAwayForAMinute` failed before, and passes. So do its cases for six minutes, and for a report that is 29 s late. `UnfinishedEpochsTest` has the window's rules.

`aLateReportIsRevisedThoughAContributorAndAllItsHoldersWereKilled` and `aLateReportThatIsSplitBetweenTwoHomesIsRevised` fail without the last two fixes, and pass. `ReportFilesTest` has damaged files and a disk without room.
`SavedReportsTest` and `OutagesTest.aLateReportIsRevisedThoughADeadSwitchsHolderReturnsWithAWrongClock` cover the second reader's findings, and [the review](../runs/review-of-saved-reports.md) has the runs with disk faults.
Without any excuse, 2 of the simulation's first 300 seeds failed, 46 and 241, and none does now.

`aLateReportIsRevisedThoughAContributorAndItsHoldersLosePowerAtTheFirstAnswer` and `KnownGapsTest.lateReportsAreRevisedWithoutExcuses` are marked as expected to fail.
In seed 165 of `FULL_LINKS` an outage splits most of the fleet's reports of one epoch. They were never joined before, and now take over 12 s to cross the links.

On real processes, `lab chaos --seed 7303 --live --workload wide,switches=9,load=0.1 --queries 150 --kinds kill-all --faults 2` had lost three epochs of the busiest switch, and one of all exporters.
With the disk and the fix of PF-12, every epoch around both kills got all switches but those whose feeds are flawed on purpose. The coordinators were back sooner than in the first run, so this does not show that the disk was needed.
`lab/promises/promise_scenarios.py kill-everything` does: it kills a contributor and all coordinators while a report is late. At `fde09d94` the late switch never came in, and now it is in revision 1.

## Cost

After an election or an outage, epochs that lack a switch are held up to 15 s or 45 s longer, within the same pool. `Tick` and `PeerHeartbeat` have a new field each; a tick without it replays as before.

While any enrolled switch is absent or late, each coordinator writes and syncs all the frames that it holds, once an epoch, on the log's disk. The files take at most an eighth of the heap's size and a tenth of the free space.
With 300 MB an epoch, that is 5 TB a day on each disk. In a test of those classes alone, on busy cores, an epoch of 320 MB took 1.7 to 3.3 s to write, and 0.2 to 1.4 s of the report thread, at most 48 ms at a time.
A start took 2.9 s longer to read 960 MB, and its report thread 2.8 s to store them. [With one of 4,000 switches absent](../runs/cost-of-the-third-fixes.md), each coordinator wrote about 145 MB an epoch, against 29 MB, and answers were no later. `Holding` has a new field.

## An absent switch no longer has every epoch written

An epoch is now written only if it lacks an answer, or a switch that is in service: one that is heard, has frames here, or is in some answer of the last nine epochs or of an older one that is still held (`AwaitedReports`).
A switch that dies therefore costs nine epochs of writing, and not 145 MB an epoch for good.

**This widens what is left by one case.** A switch that has been away for over 45 s returns with old reports, and in the 30 s before it is heard, all holders of some contributor have died, and so has that contributor. Those epochs would have been on disk.

The five parts above remain. Reading an evicted epoch back was considered and not built: the files may take a quarter of the pool's size, and epochs are evicted when it is three quarters full, so the disk would seldom have them.
Decoded rows now go before any frames do.

## Two more causes, mended

- **A full store acknowledged the frames that it dropped,** so the switch never sent them to that home again. The home now tells it what it holds as soon as it has room (`FullStoreTest`, `UplinkTest`).
- **An ample link was paced.** In seed 290 of `FULL_LINKS` a home read nothing from one switch for 21 s, and the switch dropped an epoch. Since homes [ask switches before they take their link for full](K-3-full-links-stop-answers.md#switches-as-witnesses), that seed passes.

Three of that scenario's first 315 seeds broke `LateNotLost`. Seed 97 was the checker's fault. Seed 165 was [K-203](K-203-survivor-stops-storing.md).

The five parts remain. Two designs were weighed for them, and not built:

- **Write small epochs while the merge waits for the cutoff.** It would pass the marked test, but not close the window: if the late switch is already known to be silent, the answer comes at once. It also puts a sync in front of the log's.
- **Revise from the published answer and the late report alone.** A listed key's interval moves by the late switch's count, and an unlisted key is at most (1 + ε)T plus that count.
  That gives a true revision with a wider epsilon, though every earlier contributor's report is gone. So "no fix is possible" above is too strong. It would be `degraded` inside its envelope, and needs a proof for each kind of query.

**[Lazy spare copies](../lazy-spare-copies.md) widen what is left by one case.** A light switch is copied only from the moment when a merge begins without some switch. If it and its home both die after that answer, but before the copy has arrived, the epoch can have no revision.
In the simulation the copy is there before the answer. In a large fleet it may be up to about a second later.

## Small epochs are written before their answers

Both objections to the first design above came from tying the write to the wait and to a sync. A killed process loses nothing that the kernel has, so no sync is needed against a kill.
Now each aggregator appends an epoch's frames to a file as soon as a merge begins without a switch that is in service (`SavedReports.saveAhead`). The file is synced when the log can spare the disk, as before, or deleted unsynced if the answers turn out whole.

- `aLateReportIsRevisedThoughAContributorAndItsHoldersAreKilledAtTheFirstAnswer` now passes, also where the late switch is known to be silent and the answer comes at once.
- Nothing waits for the write. It only has a head start, of the merge and the log's own sync. In the simulation it takes 3 ms, which is an assumption. No real process was killed in that moment.
- **A loss of power in that moment still loses the revision,** and has the marked test.
- **So does a kill, if an aggregator's own share is 4 MB or more.** Copying more would hold up the report thread during the merge.
- A file for each write would have meant many syncs later, since frames keep arriving. So writes append to one file until it is synced.

Copying lazily held frames sooner, when a switch falls silent, was weighed. It gains almost no time: a healthy idle switch is silent for most of an epoch too.

## Extensions

The second design is now built, so a late report needs no earlier one. If the aggregators hold a switch that an answer lacks, but not all that it has, they wait until no report has come for 5 s. Then they merge the late switches alone, and add them to the published answer (`AnswerExtension`) or to a window's pane.
That covers a loss of power, large epochs, slow or lost disks, revoked certificates and a holder that is away. An evicted epoch now takes frames again, so it covers a shortage of memory too.

`LostReportsTest` destroys a contributor and every disk of reports, under seven kinds of query, and holds each revision to exact counts. `aLateReportIsRevisedThoughAContributorAndItsHoldersLosePowerAtTheFirstAnswer` passes.

**What remains cannot be fixed.**

- **The bound is wider.** Let the lost switch have had either 0 or 0.8 T of a key, and the late one 0.5 T. The published answer is the same in both cases. An `ok` revision must leave the key out in the first, and list it in the second.
  Only more copies before the first answer would help, and the deadline forbids waiting for them without limit. `aRevisionThatALostReportWidensSaysThatItIsDegradedAndWhy` tests that the answer says so.
- **A forced start or a restore** makes another cluster, as above.

An extension is final: if the lost report turns up later, no revision can have more contributors, so the wider bound stays. Seed 16 of `FULL_LINKS` showed that, with reports behind a cut of 10 s. So while an aggregator is away or links are paced, the wait is 30 s, and such a revision is late. `MergeRequest` has a new field.
