# Y-3. A full budget was blamed on routers' samples

**Fixed.** The refusal names the budget that is short.

## How it showed

With 8 sFlow routers and a full `history` budget, `SELECT src_port BY SUM(bytes) LIMIT 20 KEEP 400d` got a 422 which said that the samples were too few. The same query without `KEEP` was admitted.

## Cause

Where no threshold fitted, `QueryChoice` had its draft of 0.5% refused. Samples cannot resolve that share, and accuracy is checked before the budgets.

## Fix

It has the query refused at the lowest threshold that the samples resolve.

## Test

`HistoryAdmissionTest.aFullDiskIsNamedThoughTheThresholdIsLeftOutAndRoutersSample`.
