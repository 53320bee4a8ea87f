# PF-954. A short burst on an idle network degraded a capture's shares inside their envelopes

If 100,000 packets waited in a capture's queue after the whole network was idle, and the traffic stopped within about a second, shares could be `degraded` inside their envelopes. Promise 5 has no such exception.

## How it showed

Its author had reasoned so, and a model that had not written the code ran it. The fleet of `carrier,seed=90417` ran for the first 100 ms of a switch's first epoch, in virtual time, with each batch charged at admission's prices.
Of 488 queries, 170 were degraded by the switch's own verdict, and none was beyond its envelope. With unlimited time, and so no forecast, none was degraded. A link that rises alone in an idle fleet was not run.

## Cause

`NetworkVolumeEstimate.forecastSamplingThreshold` took the present pace to last for a twentieth of the epoch, at every switch. A sampling threshold cannot fall again. The summaries declare it, so the bounds allow for it.

## Fix

The forecast is deleted, and a capture's start is [priced as cold](../pricing-the-start.md#the-forecast-broke-the-promise). Captured, `carrier` is admitted 394 queries in place of 488.

## Test

`GatedAnswersTest.aShortBurstOnAnIdleNetworkIsSampledFinelyEnough` fails with the forecast. `LinkPlansTest.aGatedCaptureWithNothingToPresumeFromKeepsUpUntilItsFirstTuning` fails with the old price.
