# I-4601. A rate of 1 was believed of records that it might not cover

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave a process, a sampler, an unread scope or another domain the rate 1. Records that named none were of a monitor with 1 in 1,000, whose options had not come. Every `ok` answer lacked a key of three times the threshold.

## Cause

`SamplingRates` asked for `all_monitors_sample` only if a statement that perhaps covers a record gave a rate above 1.

## Fix

It asks for any rate. `sampling_rate: 1` will do too.

## Test

`RouterSamplersTest.aRateOfOneThatMayBeAnotherMonitorsNeedsAFactLikeAnyOther`.

## Cost

An unsampled router with such options needs one of those two lines.
