# U-3001. `query apply` hid that a query's filter matches nothing

**Fixed.** Found by a model that used Highwater as a new operator would.

## How it showed

A misspelt label gave no warning, and nor did renaming a label that a standing query filtered on.

## Cause

Only `query add` printed warnings, and an import made none.

## Fix

`apply` checks each query against the lists as the files would leave them, so a dry run is right too. An import and its explanation name the standing queries that lose a label.

## Test

`RefusedChangesTest.aLabelThatTheFilesListLacksIsWarnedOf` and `RuleChangesTest.anImportThatTakesAwayAFiltersLabelNamesTheQuery`.

## Cost

`apply` fetches a list that a filter reads and the files lack, once in each pass.
