# W-206. While a window filled, alerts and Prometheus gave rates up to 60 times too low

**Fixed.** A rate is over the epochs that its answer covers.

## How it showed

Found by a model that tested windows and had not written them. A steady 800 Mbps was given as "13.3 Mbps (13.1 Mbps to 13.3 Mbps)".

## Cause

Values were divided by the query's whole window.

## Fix

They are divided by `Answer.coveredEpochs`. An absolute threshold is still for the whole window. The fix missed [A-304](A-304-key-history-while-a-window-fills.md).

## Test

`WholeNetworkTest.aRateIsOverWhatAWindowCoversSoFar`. The first case was not kept, and was not run again.

## Cost

None.
