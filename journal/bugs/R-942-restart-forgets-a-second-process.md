# R-942. Restarted coordinators forgot that two processes had run as one switch

**Partly fixed;** [the rest is open](../../README.md#known-issues). The switch remembers, and tells them.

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

`SwitchStatus` and `Downstream` each have a new field. The switch remembers only the last other process. After the second process ends, the switch's reports still wait for 30 s, and each restart of a coordinator in that time can begin the wait again.

## What is left

Two other processes in turn, and then a restart of all coordinators that loses their saved reports, have the switch counted in the first one's epochs. `OutagesTest.twoOtherProcessesInTurnCostTheirSwitchTheEpochsOfBothThoughAllSavedReportsAreLost` is marked as expected to fail.
With the saved reports intact, six simulated cases left out exactly the right epochs, probably since a seal that was left out is saved as such.
