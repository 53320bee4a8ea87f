# T-402. After a long cut, a window's newest epochs are revised late

**Open.** After a long cut, a window's revisions take over the promised 10 s if merging the cut's epochs takes the processors longer than that. None is lost.

## How it showed

Found by a model that tested the fix of [W-207](W-207-window-revisions-out-of-order.md) and had not written it, in one run.

After a cut of 130 s, a window of 60 s got one revision each 0.45 s, so its last six epochs waited 13.7 to 16 s. A query without a window had all 26 after 3.4 s.

## Cause

A window's epochs are revised in order, and each waited for the merge, the commit and two rests of the one before.

## Fix

They are now merged side by side, and only their answers are made in order, as for [W-1](W-1-window-waits-for-its-backlog.md). So a window is revised about as soon as any other query.

Only the last 30 s of reports are owed a revision within 10 s, so the rest could be fixed: revise those epochs first, and each again from its saved pane once the earlier ones are in.
That was not built. The log would have to take a revision that gains only in earlier epochs, and remember which are owed one, or a failover would bring W-207's gaps back.

## Test

`OutagesTest.aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCut` failed, and passes. `aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCutOnOneSlowProcessor` is marked as expected to fail.

## Cost

See W-1.
