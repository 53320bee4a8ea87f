# PF-954. A short burst on an idle network degrades a capture's shares inside their envelopes

**Open.** If 100,000 packets wait in a capture's queue after the whole network was idle, and the traffic stops within about a second, shares can be `degraded` inside their envelopes. Promise 5 has no such exception.

## How it showed

Its author had reasoned so, and a model that had not written the code ran it. The fleet of `carrier,seed=90417` ran for the first 100 ms of a switch's first epoch, in virtual time, with each batch charged at admission's prices.
Of 488 queries, 170 were degraded by the switch's own verdict, and none was beyond its envelope. With unlimited time, and so no forecast, none was degraded. A link that rises alone in an idle fleet was not run.

## Cause

`NetworkVolumeEstimate.forecastSamplingThreshold` takes the present pace to last for a twentieth of the epoch, at every switch. A sampling threshold cannot fall again. The summaries declare it, so the bounds allow for it.

## What is left

Without the forecast the same burst would overflow the queue, and the drops would widen every answer's bound. Keeping the promise needs a price for a cold start, which admitted 390 queries in place of 488.

## Test

`PresumptionTest.aShortBurstOnAnIdleNetworkIsSampledFinelyEnough` is marked as expected to fail.
