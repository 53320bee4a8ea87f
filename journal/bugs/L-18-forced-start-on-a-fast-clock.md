# L-18. A forced start on a fast clock closed epochs that were still to come

## How it showed

This was found by reading, beside L-5. If the coordinator that was forced to start had a clock a day ahead, no query got an answer for a day, though the others had returned with right clocks.
Its ticks also dropped the surviving answers early.

## Cause

The new history finalized every epoch up to its one clock, and nothing could undo that.

## Fix

While the start is unconfirmed, as [L-5](L-5-epochs-published-again.md) describes, ticks finalize and drop nothing. With fewer than three voters, it also stays unconfirmed while the cluster's time is over a minute ahead of the median of all clocks.
If the start's time is still to come when it is confirmed, the epochs from the present on are opened again. No history can have published them. A start with no query closes no epoch.

A query that is added while the fast clock is the cluster's still begins by that clock, and so does one that is restored from a backup. A single switch cannot outvote a single coordinator.

The first form of this fix had a race. It believed a fast cluster time as soon as the log had three voters again, which can be seconds before their clocks are heard on the peer ports. The next day's epochs were then closed after all.
`HistoriesIT.asTheyDoAfterAFastOne` failed so once, and again in one of twelve runs on overloaded cores. Three voters must now have had a majority on the peer ports for 2 s, which `StartConfirmationTest.aFastClockIsNotBelievedJustBecauseTheLogHasThreeVotersAgain` shows.

## Test

`StartConfirmationTest.aFastClockDropsNoAnswerAndClosesNoEpochThatIsStillToCome`, and `HistoriesIT.asTheyDoAfterAFastOne` in `system-tests`, on real processes. The latter waited in vain for an answer before the fix, and passes.

## Cost

If most switches' clocks are over a minute behind after a forced start, answers wait until those are put right or three coordinators vote. They would have had no contributors.
