# I-4607. A port whose options gave no rate had its domain's

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. Options gave the domain 1 in 1,000, and one unsampled port the interval 0. That port's traffic was 1,000 times too high in `ok` answers, as at `eb42b7bc`.

## Cause

`SamplingRates.learn` kept no statement for an empty rate.

## Fix

A 0 may mean that the port is unsampled or that it inherits, and no real router's exports were at hand to tell which is usual. So neither is guessed. Empty scopes are kept, and a record that one may cover gets a wider scope's rate only with `all_monitors_sample`. Otherwise its switch is `missing`, and names that fact. `sampling_rate` is not enough, since many sampled routers need it anyway.
That held only for nested scopes, until [I-5102](I-5102-an-empty-rate-under-other-scopes.md). A first empty rate costs the open epochs that a wider rate has scaled.

An empty rate does not replace a rate of the same scope that is still repeated, since other options may merely leave the field empty. Since [A-5407](A-5407-empty-rates-that-were-set-aside.md) it casts doubt there too.

## Test

In `RouterSamplersTest`, `aPortWithoutASamplerDoesNotTakeItsDomainsRate` and `anEmptyRateThatComesLateCostsTheEpochsThatAreStillOpen`. `anEmptyRateCostsNothingAtAnotherPortOrInAnUnsampledDomain` and `anEmptyRateEndsAPortsOwnOnlyOnceThatIsNoLongerRepeated` have the healthy cases.

The tester's script failed before the fix. It and its control passed after it, once each, at load averages of 70 to 90.

## Cost

A router that really exports an unsampled port in a sampled domain, and says so only by a 0, is `missing` until that port has a sampler. The outcome is cached for each kind of record.
