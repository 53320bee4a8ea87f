# PF-304. Lowering a threshold during a switch's cut loses that switch's late reports

**Open.** A switch that is cut off during an edit stays missing if the edit changes the filter or a distinct count's duplicate filter. After a large tightening its revision is `degraded`, and a window keeps a gap for it.

## How it showed

Found by a model that checked the promises and had not written the code, after the fix of [R-106](R-106-renaming-loses-late-reports.md).

A switch was cut off for 20 s, and a share went from 0.01 to 0.0099. Seven queries with other edits got the switch in revision 1, and this one never did.

## Cause

`Query.asksNoMoreThan` compares the two versions, and not the error that the report declares.

## Fix

A report of the same measurement now counts whatever the edit asked, in a revision after the answer over the other switches ([PF-18](PF-18-cut-off-switch-loses-the-secret.md) has the rule). Each switch declares its own error, so the bound needs nothing new.
`ReportFit` finds the version that the switch ran among those that the state keeps, so this holds after a long cut too.

## What remains, and why no fix is possible

An epoch cannot be measured twice. A switch that filtered for TCP has counted nothing of UDP, and one that sampled for a threshold of 2,000 has not sampled enough for 500. To be ready for every edit it would have to keep every packet.
A distinct count whose threshold or epsilon moves far gets another duplicate filter, which makes it another measurement. No bound for a mix of filters has been worked out, so that part is not shown to be impossible.

## Test

`OutagesTest.soIsOneThatIsCutOffWhileAThresholdIsLoweredALittle`, which was marked as expected to fail, and the first three of `OutdatedReportsTest`.
`OutdatedReportsTest.aSwitchThatMissedANewFilterIsCounted` is marked as expected to fail.

## Cost

One more revision of each such epoch.
