# I-4607. A port whose options give no rate has its domain's

**Open.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave the domain 1 in 1,000, and one unsampled port the interval 0. That port's traffic was 1,000 times too high in `ok` answers, as at `eb42b7bc`.

## Cause

`SamplingRates.learn` keeps no statement for an empty rate.

## Fix

Not tried. A 0 may also mean that the port inherits the domain's rate, and no real router's exports were at hand to tell which is usual.

## Test

`RouterSamplersTest.aPortWithoutASamplerDoesNotTakeItsDomainsRate`, marked as expected to fail.
