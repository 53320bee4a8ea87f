# A-304. `query history --key` showed 40 Gbps as 675 Mbps while a window filled

**Fixed.** Each row's rates are over what its answer covers.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them.

## Cause

The fix of W-206 missed this table, and left the warning `FILLING` untrue.

## Fix

Rates are formatted row by row, and the warning is reworded.

## Test

`ReadingAnswersTest.aKeysHistoryHasRatesOverWhatAWindowCoversSoFar`. On real processes the rows now read 40.5 Gbps (39.1 to 42). The case demanded exactly 40, and now demands bounds that hold it.

## Cost

None.
