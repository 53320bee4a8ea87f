# D-2. A leader with a minority is not deposed

**Fixed.** This is also the likely cause of K-34.

## How it showed

Found by a model that read the log's code beside Ratis's, and had written neither. On real processes, another led only after 4.7 and 7.1 s.

## Cause

Ratis counts its majority only after 240 ms without an event, and any one follower's replies are events. Our backstop took 10 s, and skipped a leader that had committed nothing.

## Fix

`Watchdog` holds every leader to `ProgressRules`, on a thread that touches no file, and the timers of `RaftMaintenance` are gone. Raising events only on progress was considered, but under load a minority makes progress too.
An appender also has Ratis review a newcomer that does not answer, which has no test of its own.

## Test

`ProgressIT.aLeaderThatOnlyANonVoterFollowsStepsDown` failed before, and passes. `ProgressRulesTest` has the limits.

## Cost

A thread that reads some numbers 40 times a second.
