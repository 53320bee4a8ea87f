# R-4403. Two processes of one switch restarted in an outage, and one's half of the traffic counted as the whole

**Fixed.** The fix of [K-3001](K-3001-a-restart-loses-undelivered-reports.md) caused it. Found by a model that tested that fix and had not written it, on real processes.

## How it showed

Two processes ran as one switch, each with half of its traffic, and had been told so. All coordinators were killed, and both processes restarted 25 s later. Four `ok` answers then counted the switch, with totals 16 to 18% too low.

## Cause

News of a rival stopped the copies only up to the epoch in which it came. In an outage no news comes, so they began again. Neither the successors nor the restarted coordinators knew of the rival.

## Fix

A process keeps no copy while its last news is that it has a rival.

## Test

`ReportHandoverTest.aRivalIsTakenToRunOnUntilACoordinatorSaysOtherwise`.

## Cost

If a rival ends just before an outage, and the survivor restarts during it, the survivor's reports of that outage are lost.
