# K-3009. `query apply --prune` with a file that was cut off cancelled the rest

**Fixed.** Found by a model that read the project's record for bugs that it did not list.

## How it showed

Two queries of three were cancelled, and a route went in mid-flood.

## Cause

Only an empty file was refused ([Y-10](Y-10-an-empty-file-pruned-every-query.md)).

## Fix

Nothing in such a file shows the cut, so the harm decides. `--cancel` must name a query that has a kept series or an alert rule, and all of them if most would go. It takes names, so that one left in a pipeline guards the others still. A cut that takes only a minority of queries, with neither series nor rules, is still obeyed, and applying the whole file adds them again.

## Test

`RefusedChangesTest.aFileThatMayBeCutOffPrunesNeitherMostQueriesNorARuleUnlessTheyAreNamed`. `aQueryIsPrunedOnlyIfNothingWasRefused` now names its query.

## Cost

Some intended prunings need the option.
