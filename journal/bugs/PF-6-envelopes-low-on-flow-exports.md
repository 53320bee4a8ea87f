# PF-6. With flow exports, 4 to 8% of first envelopes are below the traffic

**Open.** A query that is admitted in the first 20 s of a storm can get an envelope below its traffic, if routers export flows. The promise allows that for 2% of queries.

## How it showed

Two runs of `lab chaos --live` had 15 of 337 and 38 of 463 envelopes too low, nearly all of queries that were admitted in storms.

## Cause

A listener's statistics tell of a storm 17 s or more after it begins, and admission takes them as current.

## Fix

None has been tried yet. Forecast from the exports as they arrive, and scale old statistics by the growth that the prompt switches show.

## Test

`HeadroomTest.anEnvelopeCoversAStormThatOnlyThePromptSwitchesHaveReported` is marked as expected to fail. Its control has every switch report the storm.

## Cost

None, since nothing has been changed.
