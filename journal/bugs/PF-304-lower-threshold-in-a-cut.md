# PF-304. Lowering a threshold during a switch's cut loses that switch's late reports

**A limit.** A switch cannot measure by a plan that it has not heard of, and the answer says `missing` or `degraded`. Its marked tests now assert that.

A switch that is cut off during an edit stays missing if the new filter matches other traffic there, if the query has a window and gets a new measurement, or if it misses over 16 new measurements in a long cut. After other large edits its revision can be `degraded`.

## How it showed

Found by a model that checked the promises and had not written the code, after the fix of [R-106](R-106-renaming-loses-late-reports.md).

A switch was cut off for 20 s, and a share went from 0.01 to 0.0099. Seven queries with other edits got the switch in revision 1, and this one never did.

## Cause

`Query.asksNoMoreThan` compares the two versions, and not the error that the report declares.

## Fix

A report of the same measurement now counts whatever the edit asked, in a revision after the answer over the other switches ([PF-18](PF-18-cut-off-switch-loses-the-secret.md) has the rule). Each switch declares its own error, so the bound needs nothing new.
`ReportFit` finds the version that the switch ran among those that the state keeps, so this holds after a long cut too.

Some edits bring another measurement of the same traffic: a distinct count's new duplicate filter, or a filter that differs only in `device`. Coordinators now decode the earlier measurement too (`Plan.asMeasuredEarlier`).
They merge its switches alone, under its own bound, and [extend the answer](../../docs/accuracy.md#extending-an-answer) by them. That needs no bound for a mix of filters. A switch that the new filter leaves out counts with no traffic, whatever it measured.

## What remains

It is forced by a plan that the switch could not have heard of. An epoch cannot be measured twice. A switch that filtered for TCP has counted nothing of UDP, and one that sampled for a threshold of 2,000 has not sampled enough for 500. To be ready for every edit it would have to keep every packet.

A window takes no report of an earlier measurement. Its panes hold observations and not intervals, so another filter's coupons cannot join them. For a filter that differs only in `device` they could, and that was not built.

A switch that has missed over 16 measurements of one query is [no longer understood](R-931-edit-in-a-long-cut.md).

## Test

`OutagesTest.aSwitchThatIsCutOffWhileAThresholdIsLoweredALittleIsInTheRevisions`, `aCutOffSwitchThatRanAnotherDuplicateFilterIsInTheRevisions`, `aCutOffSwitchThatMissedAFilterWhichOnlyLeavesOutASwitchIsInTheRevisions`, and the first three of `OutdatedReportsTest`.
`OutdatedReportsTest.aSwitchThatMissedANewFilterIsNamedAsMissing` and `OutagesTest.aSwitchThatMissedSeventeenMeasurementsIsMissingUntilItHasThePlan` state the limits.

## Cost

One more revision of each such epoch, and a few merges that find nothing. `MergeRequest` has a new field.
