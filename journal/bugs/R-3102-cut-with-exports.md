# R-3102. One cut of under 30 s lost epochs of routers that export flows

**Fixed.** Found by a model that tested the report path and had not written it, on real processes.

## How it showed

A collector that seals 85 s after each close was cut off for 28 s, and lacked two or three epochs for good.

## Cause

An epoch was open for the longer of the export delay and the cut, and not for their sum.

## Fix

A switch claims the epoch that it has reached, however far back that is, and its silence counts from when it was last heard ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.aSwitchThatWaitsForExportsLosesNothingInACut`.
