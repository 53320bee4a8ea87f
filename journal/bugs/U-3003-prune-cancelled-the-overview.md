# U-3003. `--prune` cancelled the overview

**Fixed.** Found by a model that used Highwater as a new operator would.

## How it showed

The token that had turned the overview on pruned all of its queries, with their series.

## Cause

They were that owner's named queries.

## Fix

The API marks them as `overview`, and `apply` leaves those alone.

## Test

`RefusedChangesTest.theOverviewIsNotPruned`.

## Cost

None.
