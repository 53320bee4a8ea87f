# V-3001. At full size, a backlog is worked off too slowly, and can lose reports

**Open, and partly fixed.** Found by a model that ran 4,000 real switches through faults and had not written the code.

## How it showed

The reports of a site's cut of 27 s were in no revision 12 minutes later, though the switches still had them, and `first_revisable_epoch` never moved again ([the run](../runs/real-fleet-of-0.2.0.md)).

## Cause

Those of [F-3502](F-3502-cut-beside-a-dead-switch.md) and [F-3504](F-3504-long-outage-loses-reports.md): the pool evicted the epochs that the backlog was filling.

## Fix

[Backlogs are pulled](../owed-reports.md), and the cut's epochs now get every switch. But [on recorded `kestrel`](../runs/an-unhealthy-kestrel.md) epochs were finished at under half of real time, so a backlog beside a lagging switch may not end until its epochs are given up after an hour. And 13 epochs after a kill of all coordinators lost up to 20 busy switches, perhaps to a stalled disk.

[Open epochs now wait on the disk](../open-epochs-on-disk.md), so a backlog evicts nothing that must be sent again, and a costly epoch is no longer merged for each few switches that come.

## Test

`UnhealthyFleetTest.withAmpleDisksNoReportIsDroppedThroughASitesCutAndAKillOfAllCoordinators` counts 43 evictions if saved frames are dropped like any others, and none now. `PartialAnswersTest.aCostlyEpochOfABacklogIsRevisedOnceForAllTheSwitchesThatAreSendingIt` fails without the wait. The 13 epochs' loss has shown only at full size, and has no marked test.

[4,000 real switches](../runs/real-fleet-on-one-schedule.md#reports-and-revisions) then lost no report through a cut and a kill of all coordinators, but the cut's epochs took 450 s. The recorded run that lost reports has not been repeated.

[The trace of that run](../pace-of-a-backlog.md) showed that one revision fitted in an epoch, which the lagging switch needed. Four changes follow from it. `LargeEpochsTest.aBacklogOfSlowRevisionsIsWorkedOffAtFourAnEpoch` and `PartialAnswersTest.aCostlyEpochIsRevisedOnceForPromptSwitchesThoughExportsAreStillAwaited` fail without theirs, and `ReportLocationsTest` has the even shares. The bug stays open until a run at full size shows the gain.
