# PF-202. For 3 s after a close, envelopes ignored a rise in bytes or packets

**Fixed.** They set off a forecast and a refresh, as flows do.

## How it showed

Found by a model that checked a record against every promise, and had not written the code. Bytes rose tenfold in as many flows as before. All 27 queries that were submitted within 3 s of that close got envelopes of a fifth of the traffic.

## Cause

A switch forecast a surge only by its records, and admission refreshed early only by flows.

## Fix

`TrafficForecast` and `RefreshSchedule` watch packets and bytes too.

## Test

`TrafficForecastTest.aSurgeOfBytesWithNoMoreRecordsIsToldOnceBeforeItsEpochCloses`. In `RefreshScheduleTest`, one measure changes while another stays. The case was not rerun on real processes.

## Cost

A switch with bursty bytes sends one more statistics message in some epochs.
