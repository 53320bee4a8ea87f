# R-3101. A second short cut, or a pause, lost the backlog of the first

**Fixed.** Found by a model that tested the report path and had not written it, on real processes.

## How it showed

Two cuts of 27 s, 6 s apart, lost two to four epochs. A pause of 15 s after an outage lost 12 of 21.

## Cause

Only a switch that was heard had a claim, and a claim was forgotten after 10 s.

## Fix

A silent switch keeps its last claim for 90 s of working time from when it was last heard ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.aSecondCutLosesNothingOfTheFirstOnesBacklog`, and `OwedReportsTest.aSecondCutHasItsWholeTimeAgain`.
