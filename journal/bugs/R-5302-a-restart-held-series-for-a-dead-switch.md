# R-5302. Beside a long-dead switch, a restart held every series for another 100 s

Found by a model that checked a record of clients against the promises and had not written the code. One switch had been dead for minutes when the sole coordinator restarted. That minute's point came after 152 s, of which 14 were the outage, where 120 are promised.

## Cause

A node that has just started presumes that every switch owes every open epoch. It gave the switches that had been overdue already a fresh 90 s too. That is what was left of [R-4402](R-4402-restart-beside-a-dead-switch-and-coordinator.md).

## Fix

A switch that the last settled epoch lacks, and that is in no answer since, keeps epochs open for other queries, and holds up no series.

## Test

`OwedReportsTest.aRestartRenewsNoLongDeadSwitchsHoldOnSeriesButKeepsItsEpochsOpen`. The finder's case then had its point in time, in one run.

## Cost

If such a switch comes back during the outage, and is then not heard within 10 s of its end, kept queries lack what it counted meanwhile.
