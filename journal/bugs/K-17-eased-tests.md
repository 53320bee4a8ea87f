# K-17. Tests and checkers had been eased

**Open.** If all coordinators are killed while their links or a busy switch's uplink are full, a report that must be sent again can wait over 10 s behind new epochs, so its revision is late.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

Five tests had been loosened or switched off after they failed, and the checkers had excuses that the contract does not allow.

## Cause

Tests were changed where the system should have been.

## Fix

- `FULL_LINKS` has all invariants. `SimulationTest` leaves only `HealthySwitchesContribute` to a marked test.
- `NARROW_LINK` draws a queue of 50 ms or of a second.
- Five coordinators at 0.7 must keep the deadline, and a full link must give 70% of itself to whole switches.
- `PlanArrives`, `LateNotLost` and `NEW_QUERY` no longer excuse a query that was saved as the majority fell.
- `OnTime` no longer excuses an election with a second fault.
- `lab check` asks for every healthy switch, and not for 99%, so there is nothing to weigh by traffic.
- `LateNotLost` no longer excuses busy or padding switches in any fault, nor any two deaths. `LateReportsRevised` no longer excuses two failures.
- `lab check` no longer excuses the late reports of an epoch that lacked a majority.

The excuse for the loss of every copy is gone, since late switches now [extend an answer](K-11-late-reports-miss-their-revision.md#extensions).
`NoReportGivenUpTest` also has edits and seals now, beside drains and short disks. Of its first 1,000 seeds, four showed [R-501](R-501-cut-during-an-outage.md).
A fifth was the checker's fault: it did not count drained coordinators among those that a busy switch cannot reach. All 1,000 now pass.

These conditions are the contract's own:

- Nothing is published without a majority, so a revision's time begins again when that is back.
- A busy switch that reaches no coordinator for longer than its 2.5 MB last cannot report. After no coordinator has answered at all for over 10 s, `lab check` excuses a switch that says by the revision's time that it has dropped an epoch, and no other. At first it skipped the whole epoch, which hid some of K-11.
- The same limit excuses a busy switch's report whose holders were killed within an epoch of its arrival, and then stayed away for longer than its send buffer lasts.
- `lab check` cannot see when a report arrives, so it gives a held switch the 10 s that a full send buffer takes at 2 Mbps. The simulation counts from the arrival itself.

A switch sent its late epochs oldest first. So a report that a killed home had had whole waited behind an earlier outage's backlog, for 19 s in seed 25. Such a report now goes first (`SendBuffer.next`).
Seed 25 failed again when [the view](../one-change-for-a-pause.md) and [the copies](../twins-or-lazy-copies.md) changed its timing, though with neither change alone. An epoch of the backlog had arrived just before the second outage too, and was sent again first, for 5 s.
Of the reports that had arrived, those of the last 30 s now go first.
Sending all recent epochs first was not done: a window that is revised before its earlier epochs [keeps their gaps](W-207-window-revisions-out-of-order.md).

On `FULL_LINKS`, none of 150 seeds with all kinds of fault now has a late revision, and one of 110 in which all coordinators are killed, for two of 40 before.
In that one, seed 83, a switch sent nothing of the report for 13 s, while new epochs and busier switches had the link.
Its trace shows more. Some of epoch 8's answers had the switch when all coordinators were killed, and others were not yet made. Afterwards it sent epoch 8's first frame, and then new epochs and the backlog of epoch 3.
By the code, a switch is told that an epoch is answered once *any* answer has it (`EpochWatermark.review`), and it sends such an epoch last. That fits, but no change was tried.

**A full uplink is enough, and that case is far more common.** On `FULL_UPLINKS` with outages only, 39 of seeds 10 to 400 break a check of late reports. [K-66](K-66-checkers-excuse-what-is-promised.md)'s test ran two of them, and ignored that.
In 33, a report had arrived and its revision was late. In seed 19 the outage lasted 1.5 s. The storm's new epochs then took nearly all of the uplink, and the revision came 21 s after the report's first arrival.
In 16, a switch was still lacking when the run ended. Run on for 41 s, none lacked one: their last revisions came 19 to 34 s after the faults.
No fix was tried. Sending the old epoch first would take the busiest switches out of the next first answers.

**A cut after an outage does it too.** Seed 16 of `FULL_LINKS` passed in earlier builds, and now fails. The change that moved it was not traced. All coordinators are killed, and 4 s after their return two of five are cut off for 7 s.
One report had arrived at the majority, but the revision needed several other switches to send theirs again. They got no room until the cut ended, and the revision came 13.9 s after the arrival.
An extension would have been on time, but probably `degraded`. No fix was tried. `SimulationTest.aCutAfterAnOutageOnFullLinksCostsOnlyContributors` is marked, and another test holds that seed to every other promise.

## Test

`KnownGapsTest.aReportThatMustBeSentAgainWaitsForNoBacklog` has the two seeds that failed. `lateReportsAreRevisedWithoutExcuses` is marked as expected to fail, and so is `OutagesOnFullUplinksTest.lateReportsAreRevisedInTime`. `CheckerTest.anOutageExcusesNoSwitchThatIsNeverRevisedIn` holds the checker to its rule. The restored tests that still fail are marked for [PF-4](PF-4-healthy-switch-misses-revision-0.md).

## Cost

None.
