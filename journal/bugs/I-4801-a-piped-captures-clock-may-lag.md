# I-4801. A piped capture whose clock was slightly behind counted in `ok` answers

## How it showed

A model that checked the documented limits against the promises found it, by reading and with a unit test. The capturing host's clock could be up to 1 s behind, or 2.5 s while the capture waited for a driver. That much of each epoch's traffic then counted in the epoch before.

## Cause

The fix of [I-3308](I-3308-a-piped-captures-clock.md) judged the clock by the times of the capture's statistics, which trail it, so it allowed for that too.

## Fix

Each statistics block now has the writer's clock, in a pcapng option of local use, which older switches skip. An epoch is settled only once such a time has been read within 500 ms, and is not over 250 ms ahead. Half of the 500 is for the clocks, and half for the way to the switch.

A pipe runs one way, so a clock that is 250 to 500 ms behind sends the same bytes at the same times as a right one that is farther away. An earlier release's capture states no clock, and keeps the old allowance.

## Test

In `RemoteCaptureTest`, `aCaptureWhoseClockIsAlmostASecondBehindDoesNotCount`, `statisticsThatWaitForADriverHideNoErrorOfTheClock`, and for the earlier release `aCaptureThatStatesNoClockIsJudgedByItsStatistics`. No real capture was run with a wrong clock.

## Cost

12 bytes in each statistics block. A switch that stays over 500 ms behind its pipe for 28 s is `missing`, where it took a second.
