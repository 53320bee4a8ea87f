# Y-10. An empty file pruned every query

**Fixed.**

## How it showed

`query apply --prune` with a file of 0 bytes would cancel all of the owner's named queries, and their alert rules with them. A failed template or download leaves such a file. Applying the right file again brings new ids, and a gap in every series.

## Cause

A file with no query was taken at its word.

## Fix

If `--prune` would cancel a query and a file has none, the run ends with exit code 2 before any change. A file that says `[]`, the empty list of JSON, still means none, as `rules: []` does in YAML. An option would have stayed in a pipeline's script, and guarded nothing.

A file that is cut off between two queries cannot be told from an edited one. [K-3009](K-3009-a-cut-off-file-pruned-the-rest.md) guards against its harm.

## Test

`RefusedChangesTest.aFileThatMayHaveBeenCutOffPrunesNothing`, and a step of `CommandLineIT`.
