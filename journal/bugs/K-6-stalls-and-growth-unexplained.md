# K-6. Stalls and growth whose fix is only inferred

**Open.** A leader's stall of 22 s, and a process of 1,000 switches that grew to 10 GB, were each seen once and never reproduced. No test shows either, so it has no marked test.

## How it showed

A resumed leader held a third of the answers for 22 s. In `churn`, a process of 1,000 switches grew to 10.2 GB in 11 minutes, twice its usual size. There had been no soak since the report path was rewritten.

## Cause

Not known. One possible cause of the stall was removed. [S-4](S-4-cancelled-queries-run-for-ever.md), by which a switch ran cancelled queries for ever, may explain the growth, but that has not been shown.

## Fix

No fix has been made. The next step is a soak on an idle machine, with switches that go away for minutes and a rolling restart, and `churn` at full size.

## Test

[An hour's soak with churn](../runs/soak.md#again-after-the-first-fixes) kept memory and disk flat, with no stall. It had no faults.

## Cost

None, since nothing has been changed.
