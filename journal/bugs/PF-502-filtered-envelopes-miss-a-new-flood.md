# PF-502. Filtered queries on a new flood got envelopes below its traffic

**Open.** If no switch notices a flood by the middle of its first epoch, a query on it that is admitted before that epoch's statistics arrive, about two seconds after the close, gets too low an envelope.

## How it showed

Found by a model that checked the promises and had not written the code. A fifth of steady traffic moved to a new port every 20 s, and 89 of 212 queries on that port got envelopes of 0.33 to 0.76 of its traffic.
After the first epoch of a flood that added 50%, all 44 were too low.

## Cause

A filter's part came from three epochs' samples, so new traffic counted as a third. With unchanged totals, no switch sent a forecast, and no coordinator refreshed its snapshot early.

## Fix

- `PooledSample` takes the newest samples alone for a filter that has clearly risen.
- `TrafficMix` counts a sample's ports, protocols and prefixes in hash buckets. A coordinator refreshes as soon as one rises, and a switch sends its sample halfway through the epoch.

The same runs then had 0 of 215 and 0 of 68 too low.

## What remains

A light switch of a large fleet samples eight records, too few to show a shift. Nor does the look at half time see a flood that begins later. Coordinators then learn of it with the epoch's statistics.
Holding each filtered request until those are in would delay two requests in five by up to two seconds, and was not tried.

## Test

`RisenTrafficTest`, and `TrafficForecastTest.aShiftToAnotherPortIsToldWithTheLastEpochsTotals`. `alsoByASwitchOfALargeFleet` is marked as expected to fail.

## Cost

64 counters, and one more statistics message in an epoch with a shift. `lab study admission --workload wide,seed=7,switches=200` admits 266 queries, as before.
