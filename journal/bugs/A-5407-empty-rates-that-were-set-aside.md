# A-5407. Two more kinds of empty rate were ignored

## How it showed

Found by a model that tested the fixes and had not written them, with scripted routers and real processes. An unsampled monitor's 3,050 packets were listed as about 3 million in `ok` answers. Its rate of 0 was in a table of samplers that only other records named, or under the same scope as another monitor's 1,000.

## Cause

Both were exceptions made for healthy routers: a record that names no sampler has none, and other options may merely leave the field empty ([I-4607](I-4607-a-port-without-a-sampler.md)).

## Fix

A sampler that no record has named may be that of a record which names none, so it can contradict. An empty rate stands beside a rate of its scope until it has missed three rounds, unless that rate first came a round later. See [the design](../scopes-of-rates.md#every-statement-must-agree).

## Test

In `RivalRatesTest`, `anEmptyRateIsHeededBesideAnotherOfTheSameScope` and the seeded property. `aRateThatFollowsOnAnotherIsNotItsRival` is the healthy case.
`RouterSamplersTest.anEmptyRateEndsAPortsOwnOnlyOnceThatIsNoLongerRepeated` demanded that the second router count without any fact. It now states `all_monitors_sample`, and the first test above demands `missing` without it.

The tester's routers were played again on real processes, once, and no answer was wrong. The control with two rates of one scope, whose unsampled records say 1, used to count and is now `missing`: its other records still do not show which of the two is theirs.

## Cost

A single empty rate amid a scope's others keeps the router `missing` for an hour, without `all_monitors_sample`. A router is `missing` for good if records without a sampler rest on their domain's rate, others name theirs, and an unused sampler has another rate.
