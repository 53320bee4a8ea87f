# R-931. After a long cut, a switch that had missed an edit was in no revision

**Fixed,** for up to 16 missed measurements of one query. The rest belongs to [PF-304](PF-304-lower-threshold-in-a-cut.md).

## How it showed

Found by a model that tested the core and had not written it, at `13b823cd`, in two runs of two.

A switch was cut off for 85 s, at whose start one query got a `device` filter and a distinct count a much lower threshold. Neither ever got its last four epochs, though they came within 16 s of their closes. After a cut of 25 s, both did.

## Cause

PF-304's fix reads such reports by the version that the switch ran. About 45 s after an edit that version leaves the plan, and `Superseded` kept it only if it had the same measurement as the newest.
The tests of long cuts used only such edits, and the tests of other edits only short cuts.

## Fix

`Superseded` keeps earlier versions whatever they measure (`StoredQuery.supersededBefore`). Each of their measurements is in the schema of every merge, so the run ends after 16.
Without that limit, a program that edits 100 queries in each epoch would put 72,000 there in an hour. That cost was worked out, and not measured.

## Test

`OutagesTest.aCutOffSwitchIsInTheRevisionsMinutesAfterItMissedAFilterThatLeavesOutASwitch` and `aCutOffSwitchIsInTheRevisionsMinutesAfterItMissedANewDuplicateFilter` failed, and pass. `aSwitchThatMissedSixteenEditsMinutesAgoIsRevisedInTime` is at the limit, and `orSeventeen` is marked as expected to fail.

## Cost

A query that was edited keeps up to 16 idle measurements in the coordinators' schemas. No format changes.
