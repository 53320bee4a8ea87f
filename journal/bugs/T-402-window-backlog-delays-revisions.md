# T-402. After a long cut, a window's newest epochs are revised late

**Open.** After a switch and a coordinator were cut off together for minutes, a window's revisions can take longer than the promised 10 s. None is lost.

## How it showed

Found by a model that tested the fix of [W-207](W-207-window-revisions-out-of-order.md) and had not written it, in one run.

After a cut of 130 s, a window of 60 s got one revision each 0.45 s, so its last six epochs waited 13.7 to 16 s. A query without a window had all 26 after 3.4 s.

## Cause

A window's epochs are revised in order, and each step may rest twice for 200 ms.

## Fix

None was built. Shorter rests would only move the length of cut at which it shows, and revising the newest first would bring W-207's gaps back. A full fix lets an earlier epoch's report revise a window's answer again.

## Test

`OutagesTest.aWindowsNewestEpochIsRevisedWithinTenSecondsOfALongCut` is marked as expected to fail. The test after it shows that every epoch is revised in the end.

## Cost

None.
