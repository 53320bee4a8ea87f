# A-5402. A record's own rate of 0 was replaced by its domain's

## How it showed

Found by a model that tested the fixes and had not written them, with scripted routers and real processes. One port's records said 1,000, an unsampled port's said 0, and the domain's options 1,000. `ok` answers listed 3,023 packets as about 3 million.

## Cause

An empty rate in a record was read as no statement, and only empty options cast doubt.

## Fix

It is an empty statement of the narrowest scope ([the design](../scopes-of-rates.md#every-statement-must-agree)). Only a named sampler's rate, or `all_monitors_sample`, overrides it. Nor does `sampling_rate` replace it once another record has carried a rate above 1.

## Test

In `RivalRatesTest`, `aRecordsOwnEmptyRateIsNotReplacedByAWiderOne` and the seeded property. `aRecordThatNamesItsSamplerMayLeaveItsOwnRateEmpty` is the healthy case.

The tester's routers were played again on real processes, once, and no answer was wrong. Their controls counted.

## Cost

A sampled router that leaves the field empty in records which name no sampler needs `all_monitors_sample`.
