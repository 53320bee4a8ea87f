# I-4610. No fact lets a router count whose options come every ten minutes

**Open.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. With a true `sampling_rate`, of 1,000 or of 1, the router was `missing` between its options. Ten minutes is Cisco's default, and a healthy router with its vendor's ordinary settings should contribute.

## Cause

It is [the price of G-231's fix](../scopes-of-rates.md#the-cost): the rate may have changed since the last options.

## Fix

Not tried. It needs a new fact, that the rate changes only together with the setting. Meanwhile, send options every 10 s.

## Test

`RouterSamplersTest.aRouterWhoseOptionsComeEveryTenMinutesCountsWithItsFacts`, marked as expected to fail.
