# PF-502. Filtered queries on a new flood got envelopes below its traffic

**Fixed.** An envelope now rests on the newest samples of a filter that has risen, and on those of the epoch that has just closed.

## How it showed

Found by a model that checked the promises and had not written the code. A fifth of steady traffic moved to a new port every 20 s, and 89 of 212 queries on that port got envelopes of 0.33 to 0.76 of its traffic.
After the first epoch of a flood that added 50%, all 44 were too low.

## Cause

A filter's part came from three epochs' samples, so new traffic counted as a third. With unchanged totals, no switch sent a forecast, and no coordinator refreshed its snapshot early.

## Fix

- `PooledSample` takes the newest samples alone for a filter that has clearly risen.
- `TrafficMix` counts a sample's ports, protocols and prefixes in hash buckets. A coordinator refreshes as soon as one rises, and a switch sends its sample halfway through the epoch.

The same runs then had 0 of 215 and 0 of 68 too low.

That left floods which no switch foretold. A light switch of a large fleet samples eight records, too few to show a shift, and the look at half time misses a flood that begins later.
So a request now waits until the snapshot has the last closed epoch's statistics from every prompt switch with traffic (`Admission.whenLastEpochIsKnown`). It holds no thread meanwhile. A switch that has not told 3 s after the close is not waited for.

## Test

`RisenTrafficTest`, and `TrafficForecastTest.aShiftToAnotherPortIsToldWithTheLastEpochsTotals`. `JustClosedEpochTest` fails without the wait.
It replaces a marked test which asked a switch to see a shift in eight rows, and asks for the envelope itself.

## Cost

64 counters, and one more statistics message in an epoch with a shift. `lab study admission --workload wide,seed=7,switches=200` admits 266 queries, as before.

Under traffic, a request in an epoch's first 1.5 s waits for the rest of that time, or for up to 4 s if a switch has just failed. In a large fleet, each epoch's first request waits for a refresh.
