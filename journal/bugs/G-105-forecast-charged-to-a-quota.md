# G-105. A forecast was charged to an owner's quota for good

`IncidentsIT` failed once in a full run, because a query was refused over its owner's quota. A review found the likely cause by reading.

## Cause

A switch that has just started scales its first 300 ms up to an epoch. That test's trace has each epoch's traffic at one instant, so the forecast is 16.7 times the truth.
A query that is admitted in the next 600 ms was charged 21.1% of the quota's budget in place of 1.3%, and that share is saved with the query.

## Fix

While any switch's newest figures are a forecast, the quota is charged the lower of the assessed share and what the query would take alone on whole epochs (`AdmissionPolicy.quotaShare`).
The envelope and the reservation still follow the forecast, since they must cover a storm that has just begun.

Damping the forecast was rejected. Its first moments cannot tell a burst from a full link, and a low forecast would break the promise on envelopes.

## Test

`QuotaShareTest`. The failure of the whole `IncidentsIT` was not reproduced, so that this was its cause is inferred.

## Cost

A token with a quota has a second snapshot built for its request, but only while there are forecasts. A query that is submitted before any switch has sealed an epoch is charged as on an idle network.
