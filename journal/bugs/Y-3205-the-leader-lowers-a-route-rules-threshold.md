# Y-3205. The leader lowered the threshold of a query that had a rule for routes

**Fixed.** Found by a model that tested history and the overview, and had not written them.

## How it showed

An overview query was edited to 10 Gbps and given a blackhole rule. Within 15 s the leader lowered it to 1.5 Mbps, and /24s with 32 Mbps were dropped.

## Cause

The leader's edits passed no check, and also dropped the mark that says that admission chose a threshold.

## Fix

The overview's queries take no rule for routes, and an older such rule awaits approval. The leader's edits pass the check of [A-3409](A-3409-a-rule-and-an-unsafe-edit-overlap.md), and keep the marks.

## Test

`RuleChangesTest.aQueryOfTheOverviewDrivesNoRoutesWhateverItIsEditedTo` and `theLogRefusesAnUnsafeEditOfTheLeaders`.

## Cost

None.
