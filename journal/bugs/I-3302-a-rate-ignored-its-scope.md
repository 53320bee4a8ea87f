# I-3302. A sampling rate ignored its scope

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave metering process 1 a rate of 1,000, and the unsampled records of process 2 were a thousand times too high.

## Cause

Any scope but a sampler, an interface or a template was taken for the whole domain.

## Fix

[The rules of scopes](../scopes-of-rates.md) match 16 elements with the record, and prove nothing by any other.

## Test

`RouterSamplersTest.aRateCoversOnlyTheRecordsThatMatchItsScope`, and `aScopeThatCannotBeMatchedCoversRecordsOnlyIfAllMonitorsSample`.

## Cost

`all_monitors_sample` for routers whose options name a process or card that their records do not.
