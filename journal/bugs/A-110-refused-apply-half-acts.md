# A-110. A refused `query apply` left two queries standing, or none

**Fixed.** A refusal changes nothing.

## How it showed

Found by a model that tested the clients and had not written them. A new key did not suit a blackhole rule, and two queries then had one name. `--prune` cancelled a renamed query whose successor was refused.

## Cause

The new query was submitted before its rules were checked, and pruning did not look at refusals.

## Fix

Rules with routes are checked first, also in a dry run. A successor whose rule is refused is cancelled. Nothing is pruned after a refusal.

## Test

`RefusedChangesTest`. Both cases were run again on real processes, and passed. The first now has to leave out an incident's follow-ups when it compares the standing queries.

## Cost

None.
