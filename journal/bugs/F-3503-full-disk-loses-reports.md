# F-3503. A full disk at the coordinators lost reports

**Fixed.** Found by a model that tested the limits of memory and backlog and had not written it, on real processes.

## How it showed

The disk was too full for answers for 140 s. Afterwards 16 of 29 epochs were `no_data`, and 16 of 24 switches never came in a revision.

## Cause

Homes went on acknowledging frames, and evicted epochs that had no answer. Only a frame that found no room had its switch asked again, and an evicted one did not.

## Fix

Each message of a home says which reports it lacks, so a switch sends again whatever was dropped ([the design](../owed-reports.md)).

## Test

`UnhealthyFleetTest.fullDisksLoseNoReport`, and `FullStoreTest`.
