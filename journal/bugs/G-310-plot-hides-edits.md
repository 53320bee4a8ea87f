# G-310. A plot did not mark an edit

**Fixed.** Each edit has a line in the plot, and an entry in its legend.

## How it showed

Found by a model that used the console in a browser, as an operator would. After an edit of the filter, it looked as if the traffic had fallen.

## Cause

The plot read each answer by its own version, but did not show where versions changed.

## Fix

The legend names the fields that changed, and the time. A new name alone gets no mark.

## Test

`ConsoleClaimsIT.anEditWarnsThatTheWindowRestartsAndThePlotMarksItAndKeepsTheThresholdLevel`.
