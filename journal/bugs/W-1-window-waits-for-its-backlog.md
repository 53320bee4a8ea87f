# W-1. A window's newest answer waits for its backlog

**Open.** After an outage whose epochs take the processors more than a few seconds to merge, a query with a window is late until they are merged. Other queries are on time, and nothing is lost or wrong.

## How it showed

Found by the model that wrote windows, with `lab sim --scenario WINDOWS`: 4 of the first 130 seeds had a late answer, 3.7 to 6.6 s after its close in the three that were read.

## Cause

What a revision 0 counts must be in all later windows. So a window's first answers went in the order of their epochs, with one merge and one commit for each.

## Fix

That backlog goes first, runs through a close, and waits for no resent report once an epoch with a deadline is near (`MergeScheduler.catchUpWindows`).

Its epochs are also merged side by side. Each merge names the revision that it follows, and all go to one assembler. There `WindowQueue` makes consecutive answers in one task, and proposes them in one batch.
They count panes that are not saved yet, so the log refuses any that follows a refused one in its batch. No earlier build puts two answers of one query in a batch, so old logs replay as they did.

**The rest cannot be fixed.** The backlog's work [grows with the outage](K-36-backlog-takes-long.md). Only publishing the newest window first would avoid it, and then one of two promises breaks.
If that window has gaps, the earlier epochs' revisions 0 must be empty. If it has none, the answers of its earlier epochs come first, whose own windows reach further back in turn.

## Test

`OutagesTest.aWindowIsOnTimeAndWholeAfterHalfAnHoursOutage` failed, and passes. `StaleAnswersTest.aWindowThatCountsAPaneWhichAnotherMergeHasOvertakenIsRefused` has the log's rule. `aWindowIsOnTimeAndWholeAfterHalfAnHoursOutageOnOneSlowProcessor` is marked as expected to fail.

## Cost

`MergeRequest` has two new fields. If one of a run of merges fails, the windows of those after it are merged again.
