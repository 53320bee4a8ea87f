# PF-107. Slow clocks at most switches count only after half a minute

**Open.** When most switches' clocks fall behind, `clock_disagreement_ms` stays 0 for 30 to 60 s.

## How it showed

Found by a model that checked the promises, and had not written the code. With clocks 10 s slow, submissions got 201 for 35 s. No answer was wrong.

## Cause

By a reading: `ClusterTime.switchesPassed` is the highest reading of the last 30 to 60 s, so that queued statuses do not pass for slow clocks.

## Fix

None has been tried. Proposed: believe a reading at once when a short round trip shows that it was not queued.

## Test

`WrongClocksTest.slowClocksAtAllSwitchesCountWithinTwoEpochs` is marked as expected to fail. The same case passes when it is given 65 s.
