# Q-9. Answers are degraded because traffic has fallen

**Open.** Shares can be `degraded` when most of a large fleet is lost, or when sampled traffic falls by over a quarter. So can distinct counts in the epoch in which a storm ends. Their stated bounds still hold.

## How it showed

Eighty of 120 switches were killed late in an epoch, and 4 of 16 shares were `degraded` at 18% of their envelopes. A share on sFlow was `degraded` at a quarter of its traffic.
A storm lasted 0.26 s into an epoch at 90% of the envelope, and 4 of 4 distinct counts were `degraded`.

## Cause

`ErrorBudgetAllocator` counts on 70% of a share's threshold surviving. `SampledInputs` plans for 75% of the traffic. `EnvelopeMonitor` forecasts from the last epoch.

## Fix

None has been tried yet. Let each switch's error stand on its own traffic, and judge an epoch only by what it has used. No switch can help a share that rests on too few samples.

## Test

`InsideEnvelopeTest.sharesAreAnsweredAsAskedWhenMostOfALargeFleetIsLost` is marked as expected to fail. The other two cases have no test yet.

## Cost

None, since nothing has been changed.
