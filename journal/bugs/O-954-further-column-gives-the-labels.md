# O-954. After an upgrade, a list's further column gave its labels, and the changelog had no step

**Fixed** in the changelog. The command is unchanged.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. Of a file headed `prefix,customer,label`, `0f1b7579` saves the customers. The new build saves the third column, notes that the second is left out, and exits with 0. Standing queries then merge customers.
Three other kinds of file that `0f1b7579` took are refused.

## Cause

`0f1b7579` skipped further columns. `NamesCsv` now prefers the one headed `label`, so that a spreadsheet's columns can have any order.

## Fix

The upgrade has a step for such files. It comes before the new build is installed, since a timer may import them.

## Test

None, since only a document changed.

## Cost

An operator who skips that step gets other labels.
