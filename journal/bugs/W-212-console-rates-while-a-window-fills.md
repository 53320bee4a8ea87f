# W-212. The console's rates were too low while a window filled

**Fixed.** Rates are for the time that an answer covers.

## How it showed

A lead from a model that reviewed the code and had not written it. It is W-206 in the console: the first answer `OVER 5m` showed a sixtieth of the true rate.

## Cause

`unitsOf` divided by the whole window, in the table, the plot, the CSV, the list of queries and the firing alerts.

## Fix

Each answer has its own units, from `window_start_epoch`. An alert's come from its `rate`. An absolute threshold is still stated for the whole window, as on the command line, and the plot's band shows the rate that it takes to be listed.

## Test

`ConsoleFiguresIT.ratesAreForWhatAFillingWindowCovers`.

## Cost

None.
