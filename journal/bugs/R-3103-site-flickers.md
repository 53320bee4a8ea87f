# R-3103. A site that was back for a second lost the earlier part of its cut

**Fixed.** Found by a model that tested the report path and had not written it, on real processes.

## How it showed

A site was cut off for 60 s, back for one, and cut off for 20 more. Two to four epochs lacked it for good.

## Cause

The site's claim was dropped as soon as its coordinator was reached, though that was not yet in the view and its reports claimed nothing.

## Fix

Only a switch's own word ends its claim, and only a home that serves passes that word on ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.aSiteThatIsBackForASecondLosesNothing`, and `OwedReportsTest`.
