# I-4609. A port's rate that was removed keeps its router `missing`

**Open** for the first hour, unless the router then gives the port a rate of 0.

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A port had its own rate until the operator removed it, and then its domain's, which came every 5 s. The router was `missing` from every later epoch, as at `eb42b7bc`.

## Cause

A sure statement overrides wider ones even once it has lapsed, and is never confirmed again.

## Fix

A rate of 0 now ends a port's lapsed rate ([I-4607](I-4607-a-port-without-a-sampler.md)). Silence does not. A router whose port's options have only become rarer sends the same bytes, so each of these would turn `missing` into wrong `ok` answers. They were only reasoned.

- Letting the rate lapse after three missed repeats, with or without `all_monitors_sample`, which is true of both routers.
- Letting it lapse when other ports' options go on, since each monitor can have its own timer.

A rate that used to come at least every 20 minutes now ends after an hour without it, while other options go on. We had rejected that too. But an hour is the longest interval that the switch supports anywhere, and one that starts during such a silence already scales by the wider rate. A rate that returns after the hour has no short interval, and so does not end again.

Within the hour, a restart of the switch or the exporter ends it, by the code.

## Test

`RouterSamplersTest.aPortWhoseOwnRateIsRemovedComesToHaveItsDomains`, marked as expected to fail. `RivalRatesTest.aPortsRateEndsOnceItHasNotBeenStatedForAnHour` has the hour, and a port whose options have only become rarer.
