# PF-6. With flow exports, 4 to 8% of first envelopes are below the traffic

**Open.** A query that is admitted in the first 20 s of a storm can get an envelope below its traffic, if the storm enters mostly at routers that export flows, or if all switches but one do. The promise allows that for 2% of queries.

## How it showed

Two runs of `lab chaos --live` had 15 of 337 and 38 of 463 envelopes too low, nearly all of queries that were admitted in storms.

## Cause

A listener's statistics tell of a storm 17 s or more after it begins, and admission takes them as current.

## Fix

`ExportLag` remembers a minute of each prompt switch's totals. A listener's traffic is taken to have grown, since the epoch that it last described, as the median prompt switch's has.
That takes two switches that agree, and is at most fourfold, so that a stolen key gains nothing by it.

A storm that only exporters see is known to nobody until they export it, which takes up to their timeouts of 10 s or more. A network with such a storm and one without have sent exactly the same until then,
so no envelope that follows the traffic can cover it. Forecasts from the listener's buffer could cover the 7 s from then until the epoch's statistics, and were not tried. `admission.expected_load` covers a storm of a known size.

## Test

`HeadroomTest.anEnvelopeCoversAStormThatOnlyThePromptSwitchesHaveReported` failed before the fix. The cases after it show that a storm is not counted twice, and that one switch's word changes nothing.
`HeadroomTest.anEnvelopeCoversAStormThatNoSwitchHasReported` is marked as expected to fail.

## Cost

In a storm, listeners are charged for it about 15 s sooner, so queries are refused that much sooner.
