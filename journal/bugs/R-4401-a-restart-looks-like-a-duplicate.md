# R-4401. Beside coordinators of 0.2.0, a restarted switch was taken for a duplicate

**Fixed.** The fix of [K-3001](K-3001-a-restart-loses-undelivered-reports.md) caused it. Found by a model that tested that fix and had not written it, on real processes.

## How it showed

A switch was upgraded before the coordinators, and later restarted. `contributions_duplicate_total` rose, and the switch was missing from revision 0 until 30 s after its old process had ended.

## Cause

An older coordinator does not read who measured an inherited report. So it saw a report of an epoch in which another incarnation ran, and took the two for rivals.

## Fix

Inherited reports wait until the cluster's wire version is 10. The home's own version would not do, since a switch can change its home at any time.

## Test

`ReportHandoverTest.inheritedReportsWaitUntilEveryCoordinatorKnowsOfPredecessors`.

## Cost

Until `upgrade finalize`, a restart loses undelivered reports, as it did in 0.2.0. The files of up to 16 earlier processes stay until then.
