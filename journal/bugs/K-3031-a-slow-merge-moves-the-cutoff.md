# K-3031. After a slow large merge, the cutoff came early for a minute

**Fixed.** Found by a model that read the project's own record, and had not written the code.

## How it showed

After one large merge that began at the cutoff had been slow, the next twelve epochs waited only 1,205 ms, and lacked healthy switches that would have made the usual cutoff.

## Cause

A large epoch had no answers to fall back on, so only a cutoff that was learned from the last merges could keep its deadline.

## Fix

[The schedule](../one-schedule.md) does not learn. A large epoch has a provisional merge, as small ones do.

## Test

`LargeEpochsTest.aSlowMergeCostsTheNextEpochNoSwitchThatMakesTheCutoff`, and `slowMergesKeepTheDeadlineFromTheFirstOn` for what the learning was meant to do.

## Cost

A large epoch that waits over 600 ms for a switch is merged twice. The second merge builds on the first one's counts.
