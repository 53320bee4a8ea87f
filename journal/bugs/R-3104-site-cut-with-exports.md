# R-3104. A site's cut lost the minute before it, for routers that export flows

**Fixed.** Found by a model that tested the report path and had not written it, on real processes.

## How it showed

A site with a collector was cut off for 60 s. Its routers lacked seven and nine epochs that had closed before the cut.

## Cause

A vanished site's claim went back two epochs, and the collector still owed up to 18.

## Fix

Each switch's claim is the epoch that it last said it had reached ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.aSwitchThatWaitsForExportsLosesNothingInItsSitesCut`.
