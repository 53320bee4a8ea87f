# F-3504. An outage of three minutes lost most of its reports

**Fixed.** Found by a model that tested the limits of memory and backlog and had not written it, on real processes.

## How it showed

All coordinators were down for 170 s, and one of 121 switches was dead. 34 of 35 epochs were finished without 2,671 reports.

## Cause

Credit limited the backlog's rate, but not its room. Light switches ran ahead and filled the pool with later epochs, and the oldest were evicted and never asked for again.

## Fix

A backlog is pulled, the oldest epochs first, and only as many as fit a quarter of the pool ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.anOutageOfThreeMinutesLosesNoReport`.
