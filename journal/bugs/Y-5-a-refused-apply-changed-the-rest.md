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

## Replacements

A replaced query or destination stayed replaced after a later refusal, since each change was finished before the next began. Now whatever cannot be taken back waits for `Report.commit`, after all else has been saved: cancelling a replaced query, overwriting a destination, and removing a rule. A refusal before that cancels the successors.

Keeping every old query to the end would refuse files that fit, as in Y-9. So the run commits early, and asks again, if a refusal names a quota, or a shortfall no larger than what the old queries cost in that budget.

`RefusedChangesTest.aRefusalAfterAReplacementLeavesTheOldQueryStanding`, `aDestinationIsOverwrittenOnlyIfNothingWasRefused` and `aReplacedQueryGoesEarlyOnlyIfItMayHoldWhatAnAdditionLacks` show it. One test asserted that the replacement stays, and now asserts that it is taken back. That of Y-9's quota now has its coordinator refuse the addition while the old query stands. It costs one refused request where the room is needed, and old rules alert beside their successors for longer.

## Still open

A refusal still leaves replacements in force if the run had to cancel the old queries for their room, or changed a destination's kind. An edit or a list that is taken back was in force for an epoch. `RefusedChangesTest.aRefusalAfterRoomWasMadeLeavesTheOldQueryStanding` is marked as expected to fail.
