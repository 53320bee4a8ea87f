# L-38. A slow forced start was taken for a wrong clock, and lost the epochs after it

**Fixed.** See [the end](#outcome). At `d24b93b8` this remained. If a coordinator's machine boots again after a forced start or a restore, before another clock has confirmed its time, the epochs until the coordinator is back get no answer, though all clocks are right. Outside Linux, a restart of the process is enough. The same holds until a leader first sees a start that another coordinator stamped, if that takes over 2.5 s. After a start on a clock that really was slow, the epochs until the confirmation get none either.

## How it showed

Found by [an independent tester of the promises](../runs/promises-checked-by-a-tester.md#findings), at `b8e48d7c`.

On busy cores, forced starts that took 6.8 and 4.0 s lost 188 answers, and one of 2.4 s lost none. All clocks were right.
With the start paused for 5 s and the switches away for 20 s, four epochs that began after the coordinator was ready were 410.

## Cause

`StartConfirmation` works out when a start really was, as [L-5](L-5-epochs-published-again.md) describes. It counted back only to the moment at which it first saw the start.
The start is stamped before the log is replayed, a snapshot written and a leader elected, so all of that counted as an error of the clock. So did the time that a restore took to commit.

A start that seemed over 2.5 s slow then closed every epoch up to its confirmation, which waits for another clock.

## Fix

The process that stamps a forced start or a restore notes its monotonic clock at that moment, and the confirmation counts back to that. The lost history had ended by then.
The note is also written to the file `starts`, with the machine's boot id, and a later process believes it until the machine boots again (`StartNotes`).

If the clock really was slow, the epochs up to the confirmation are still closed. Closing them only up to the start was tried, and taken back: the confirmation gives the plan a new base, so no switch counts in the epochs between.
`HistoriesIT.andAnswersGoOnOnceTheOthersOutvoteThatClock` then failed once, on an answer without its key. That this was the cause is inferred from the code.

**What remains.** After a boot, or on another machine, a process has only the moment at which it first saw the start, and cannot tell a late sight from a slow clock. It closes the epochs until then, since the alternative is L-5.
After a boot no fix is possible: the only clock that ran meanwhile is the one in doubt, and a right clock with a long pause looks like a slow one that was put right during a short pause.
For another leader, the coordinator that holds the note could pass it on in a command. **That has not been tried.** It needs a new command in the log, and the leader would have to wait for it, though its holder may be gone.

## Test

In `StartConfirmationTest`, `norDoTheyIfTheStartTookLong`, `norIfARestoreTookLong` and `norIfTheCoordinatorRestartedBeforeItHeardThem` fail without the fix.
`norIfItsMachineBootedAgain` and `aSlowClockClosesTheEpochsUntilItsStartAndNotUntilItsConfirmation` are marked, and show what remains.
On real processes, `lab/promises/operator_scenarios.py slow-forced-start` failed before the fix and passes with it.
A sole coordinator was also killed 15 s after a forced start, with its switch away. The ten epochs that followed that start were all answered. With `starts` deleted before the restart, nine were 410.

## Cost

The data directory has one more small file after a forced start or a restore. `ConfirmStart` has a field that only the attempt set. An old log is replayed as it was first applied.

## Outcome

Nothing is counted back any more. The epochs of [a new cluster](../new-clusters.md) start at its `Begin`, before which it is not ready, and from then on it owes every one. `HistoriesIT.aRebootJustAfterAForcedStartCostsNoEpoch` tests it.
