# PF-107. Slow clocks at most switches count only after half a minute

**Fixed.** When most switches' clocks fall behind, that counts within two epochs.

## How it showed

Found by a model that checked the promises, and had not written the code. With clocks 10 s slow, submissions got 201 for 35 s. No answer was wrong.

## Cause

By a reading: `ClusterTime.switchesPassed` is the highest reading of the last 30 to 60 s, so that queued statuses do not pass for slow clocks.

## Fix

Only the switch can tell a slow clock from a queue: a delay makes the time in its home's message too early, never too late. So a switch whose clock is over 500 ms behind that time says so in its status.
When most say so, `ClusterTime` forgets their earlier readings.

## Test

`WrongClocksTest.slowClocksAtAllSwitchesCountWithinTwoEpochs`, which was expected to fail.

## Cost

Three bytes in each status of a slow switch.
