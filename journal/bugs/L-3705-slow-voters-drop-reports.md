# L-3705. While most voters' clocks were over 30 s slow, every report was acknowledged and dropped

**Fixed.** Found by a model that tested the replicated log and its clocks and had not written it, on real processes.

## How it showed

Two of three voters' clocks stepped back by 45 s for 30 s. All six epochs were `no_data` for good.

## Cause

The store refuses frames that are over six epochs ahead of the cluster's time. They were acknowledged all the same, and so never sent again.

## Fix

When the cluster's time comes within reach of such an epoch, the home says that it lacks the report, and the switch sends it again ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.slowClocksAtMostVotersLoseNoReport`.
