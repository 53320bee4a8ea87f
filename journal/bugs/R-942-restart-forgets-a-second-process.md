# R-942. Restarted coordinators forgot that two processes had run as one switch

## How it showed

A tester had seen a switch lose three epochs after a second process ran under its id, and had kept no record. Sixteen simulated cases looked for that, with overlaps of 2 to 23 s, either process ending, and all coordinators restarting in five.

No case lost an epoch in which only one process ran. An overlap of 6 to 15 s touches three epochs, and those are left out by design, so that is the likeliest explanation. On real processes, a second process that lived for 13 s cost exactly three epochs, and the next ones came 30 s after its end.
Two cases showed the opposite fault: after the restart, the switch was counted in epochs in which both had run. If the two had shared the traffic, those answers would be too low.

## Cause

Only the coordinators' memory knew when the other process had run. The switch kept only the fact that it had a rival, so its seals were held for 30 s and then counted.

## Fix

A coordinator tells the switch when it heard the other process, and the switch repeats that in each connection's first status. A coordinator takes it only for that switch's own id, and only if it has never heard of that process.

Reading found one way to a real loss, too. Each new connection sent the held seals again, every copy counted against the room for them, and a seal without room was left out for good. A copy now replaces the earlier one, and a seal without room is asked for again. No test covers that.

## Test

`OutagesTest.aSecondProcessCostsItsSwitchExactlyTheEpochsInWhichBothRan` failed in its two cases with a restart.

## Cost

`SwitchStatus` and `Downstream` each have a new field. After the second process ends, the switch's reports still wait for 30 s, and each restart of a coordinator in that time can begin the wait again.

## Several other processes

At first the switch remembered only the last other process. Two in turn, and then a restart of all coordinators that lost their saved reports, had it counted in the first one's epochs. A coordinator had the same mistake with no restart: it kept four incarnations, so a duplicate that kept crashing pushed its own first runs out while their epochs were still held.

Both now keep up to 32 others, and a coordinator tells of all. It still keeps only four of a switch that merely restarts. `OutagesTest.twoOtherProcessesInTurnCostTheirSwitchTheEpochsOfBothThoughAllSavedReportsAreLost` and `IncarnationsTest.aDuplicateThatKeepsCrashingCostsEveryEpochInWhichItRan` show it.
Each costs about 50 bytes in a connection's first status, and in a message to the switch while a duplicate runs. Beyond 32 the oldest is forgotten.
