# K-11. Late reports can miss their revision

**Open.** A late report never reaches a revision if all coordinators that hold an earlier contributor's reports die together, and that switch has died too or has had no room to keep them.
Nor does it if the coordinators run short of memory first. On full links a revision can be late while the only copy of a report is on a coordinator that is away.

## How it showed

In the simulation a switch was 6 s late, and the coordinators then lost each other for a minute. The epoch lacked that switch for good. `LATE_REPORTS` also broke in 4 of 22 epochs of a run with 4,000 switches, which is not explained.

## Cause

A revision needs every earlier contributor's reports, which are in memory only. `EpochWatermark` closed an epoch after 40 s, and the log's tick after 61 s, whether or not anything could be published in that time.

## Fix

- The window of open epochs stands still while the log is out of touch or an answer is overdue, and for 10 to 40 s afterwards. A coordinator that has just started assumes that it has.
- An epoch stays open while its reports are in and its revision is still to be made, for up to four minutes.
- Heartbeats carry each coordinator's need, and a tick carries the leader's, so that neither a peer nor the log closes the epoch.
- Switches keep their frames and send them again, and restarted holders get theirs back: see [PF-2](PF-2-rolling-restart-loses-late-reports.md).
- After a long absence the window spans all of it for up to 40 s, and revisions are looked for only in its first and last 64 epochs. At first every epoch was looked at in every tick,
  at a cost that grew with the square of the absence, which would have stalled the returning coordinator (`LongAbsenceTest`).

Nothing was tried for the rest, which needs a copy that outlives a process. Next, have a home write the frames of an epoch that lacks a switch to its disk, and read them back at a start.
A restart also forgets that the window was held, so it should begin where the log says. The run with 4,000 switches has not been repeated.

## Test

`OutagesTest.aLateReportIsRevisedThoughTheMajorityIsThenAwayForAMinute` failed before, and passes. So do its cases for six minutes, and for a report that is 29 s late. `EpochWatermarkTest` has the window's rules.

`aLateReportIsRevisedThoughAContributorAndAllItsHoldersWereKilled`, `KnownGapsTest.lateReportsAreRevisedWithoutExcuses` and `lateReportsAreRevisedInTimeOnFullLinks` are marked as expected to fail.
Without any excuse, 2 of the simulation's first 300 seeds fail, 46 and 241. Each kills a contributor and all coordinators.
In seed 6 of `FULL_LINKS`, with one coordinator lossy and another flapping, a revision came 25 s after its report, once the flapping had ended. That a contributor's only copy was there is inferred.

On real processes, `lab chaos --seed 7303 --live --workload wide,switches=9,load=0.1 --queries 150 --kinds kill-all --faults 2` showed what remains. The two kills left almost no coordinator for 30 s of a storm.
The busiest switch is absent from three of those epochs, and the epoch before them never got its exporters. Its send buffer is the inferred cause of both. The run ended too soon for `lab check` to judge these epochs.

## Cost

After an election or an outage, epochs that lack a switch are held up to 15 s or 45 s longer, within the same pool. `Tick` and `PeerHeartbeat` have a new field each; a tick without it replays as before.
