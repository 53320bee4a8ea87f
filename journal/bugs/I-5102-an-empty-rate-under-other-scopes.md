# I-5102. A rate of 0 was ignored unless its scope was strictly narrower

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. A port's options gave the rate 0, and 1 in 1,000 was stated for a template, a card, a process or a sampler that records do not name. Or the device had 1,000 and the domain 0. In all five, `ok` answers listed 3,050 packets as about 3 million.

## Cause

The fix of [I-4607](I-4607-a-port-without-a-sampler.md) asked the empty scope to be narrower than the rated one. Scopes that overlap without nesting are neither.

## Fix

The burden is reversed: an empty rate that may cover a record casts doubt, unless a narrower rate surely covers it (`RateScope.overridesEmpty`). A domain counts as narrower than the device. A first empty rate costs the open epochs by the same rule.

## Test

In `RouterSamplersTest`, `anEmptyRateIsHeededBesideAScopeThatOnlyOverlapsItsOwn` and `anEmptyRateThatComesLateCostsWhatAnUnnamedSamplerHasScaled` failed before the fix. `anEmptyRateYieldsToANarrowerOneThatSurelyCoversTheRecord` has the healthy cases.

## Cost

Such a router is `missing` without `all_monitors_sample`, even if its 0 means that the port inherits. See also [I-5106](I-5106-an-empty-rate-without-traffic.md).
