# PF-4103. An edit of one query restarts the window of another

**Fixed.** Found by a model that tested the promises under faults and had not written the code, on real processes at `eb42b7bc`. Its script still showed it at `be1c4fde`, after the fix of [PF-3001](PF-3001-a-plan-made-in-two-ways.md).

## How it showed

A customer's limit was raised, and a window of five minutes by that column was submitted afterwards. An older window was then edited to use the same column. The newer one restarted at once, and its next answers were `ok` and lacked a key that had been over its limit. They are true of the `window_start_epoch` that they state, but an alert would lapse or come late. It showed in 2 runs of 2, and not with an edit to a plain threshold.

## Cause

`QueryState.windowedColumns` keeps, for each column, the first epoch of the oldest query that uses it, and the list has one set of former limits from then on. `Plan.atLeastThreshold` applies that set to every window, also for epochs before the query's own first. So the edit lowers the other query's least threshold, and `WindowRestarts.asksMore` restarts it.

## Fix

Each former limit names the last query that had begun while it held, and applies to no later one. A query's own first epoch would not do: a plan has only its present versions, so a later rename would have restarted the window.

## Test

`DepartedLabelsTest.anEditOfOneWindowDoesNotLowerWhatAnotherIsCountedAt`. The tester's script and its control pass on real processes.

## Cost

One more field in a plan's former limits. A switch of an earlier release ignores it, and counts more finely than is needed. It holds only for queries from after `upgrade finalize` ([C-5005](C-5005-a-window-restarted-in-an-upgrade.md)).
