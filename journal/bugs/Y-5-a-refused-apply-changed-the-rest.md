# Y-5. A refused `apply` changed everything else

**Partly fixed;** [the rest is open](../../README.md#known-issues). A refusal leaves things as they were.

## How it showed

Files had a new list, a query that fits and one that does not. `query apply` ended with exit code 3, and had saved the list and the first query. A pipeline that fails would so leave a cluster that matches no commit.

## Cause

A refusal ended only that one change, by design.

## Fix

Every run is first rehearsed as a dry run, and stops there if anything is refused. A rehearsal cannot price a query on an unsaved list, add up several queries' costs, or foretell a rule's refusal.
So the real run does first what can be taken back: lists, edits, new queries, new destinations and new rules. A refusal undoes those, the last one first. A list or an edit that is taken back gets a further version, and may have been in force for an epoch.
Once a query, a rule or a destination has been replaced for good, a refusal ends only its own change, as before.

One transaction in the log would be exact. It lost by reasoning: a list's delivery and a rule's handover take up to minutes, and cannot be one entry.
This fix refused a change that fits only after another in the same files, which [Y-9](Y-9-apply-refused-files-that-fit.md) corrects.

## Test

`RefusedChangesTest` has a refusal in the rehearsal, one in the batch of new queries, and one of a rule. Two tests of `CommandLineIT` asserted that the rest was changed, and now assert that it is not.

## Tried and undone: commit last

`f7bb8fb61` kept whatever cannot be taken back until all else was saved: cancelling a replaced query, overwriting a destination, and removing a rule. If a refusal named a quota, or a shortfall that the old queries might cover, it committed early and asked again. Its unit tests passed.

A tester broke it twice on real processes:

- A replaced query's successor got a live rule while the destination still had its old URL, so the old `mitigate` announced a route that neither set of files asked for ([C-5002](C-5002-apply-announced-a-route-of-neither-file.md)).
- Old rules stayed beside their successors, and they count towards the quota for an epoch or two after a cancel. So the early commit freed nothing in time, and files that fit were refused halfway ([C-5001](C-5001-apply-ran-out-of-rules.md)).

Both are worse than this bug, so the commit was reverted. The wrong guess was that putting a step off only makes it safer. By reasoning, another attempt must pause the successors' rules too, hold back a webhook's, and wait for old rules to end before it asks again.

## Still open

A changed rule is now taken back too, and a rule for routes is [paused](../changing-rules.md) through a mixture of changes. A replaced query or destination still stays replaced after a later refusal, and an edit that is taken back was in force for an epoch. `RefusedChangesTest.aRefusalAfterAReplacementLeavesTheOldQueryStanding` is marked as expected to fail.
