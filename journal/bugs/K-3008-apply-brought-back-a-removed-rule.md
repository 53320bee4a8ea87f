# K-3008. `query apply` brought back a rule that had just been removed

**Fixed.** Found by a model that read the project's record for bugs that it did not list.

## How it showed

A rule that somebody removed during a run stood again under a new id.

## Cause

`Handover` learnt a rule's wait by adding it again.

## Fix

That request is gone, and a change in place of a removed rule gets a 404. `HandoverTest` and `RefusedChangesTest.aRuleForRoutesStaysWhileItsSuccessorWaitsForNarrowerRules` went with it: they tested waits for narrower rules, which no longer exist.

## Test

`RuleChangesTest.aChangeBringsBackNoRemovedRuleAndTakesOverNobodysElse`.

## Cost

None.
