# Y-2. An overview that was turned on before series existed showed nothing

**Fixed.** Its panels are plotted from their answers, and the page says how to get history.

## How it showed

Found by reading, by a model that had not written the code. The overview's queries of `a409e46f` have windows and no `KEEP`, and they stand on after an upgrade.

## Cause

The page computed the oldest epoch of every range from `keep_days`, which those queries lack. So each range began at NaN.

## Fix

A query without `keep_days` has only its answers read. A notice asks for the overview to be turned off and on. The cluster does not replace the queries by itself, since a cancel would delete their alert rules.

## Test

`ConsoleOverviewIT.anOverviewFromBeforeSeriesIsPlottedFromItsAnswers`.
