# F-3502. One cut of 27 s lost a busy switch's epochs while another switch was dead

**Fixed.** Found by a model that tested the limits of memory and backlog and had not written it, on real processes.

## How it showed

A switch at three quarters of its uplink was cut off for 27 s. Three of its five epochs were finished without it.

## Cause

Its backlog held all later epochs open, and the dead switch kept them in memory. The pool then evicted the oldest epoch, which was the one that the backlog was filling, before any report of it was whole.

## Fix

The oldest needed epochs are evicted last, and whatever is evicted is asked for again ([the design](../owed-reports.md)). A report that trickles in keeps its claim beyond ten minutes.

## Test

`UnhealthyFleetTest.aBusySwitchLosesNothingInACutBesideADeadSwitch`, and the same with an uplink that is all but full.
