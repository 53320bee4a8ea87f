# I-4609. A port's rate that was removed keeps its router `missing`

**Open,** unless the router then gives the port a rate of 0.

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A port had its own rate until the operator removed it, and then its domain's, which came every 5 s. The router was `missing` from every later epoch, as at `eb42b7bc`.

## Cause

A sure statement overrides wider ones even once it has lapsed, and is never confirmed again.

## Fix

A rate of 0 now ends a port's lapsed rate ([I-4607](I-4607-a-port-without-a-sampler.md)). Silence does not. A router whose port's options have only become rarer sends the same bytes, so each of these would turn `missing` into wrong `ok` answers. They were only reasoned.

- Letting the rate lapse after three missed repeats, with or without `all_monitors_sample`, which is true of both routers.
- Letting it lapse when other ports' options go on, since each monitor can have its own timer.
- Letting it lapse after an hour, since options can be that rare, and one can be lost.

A fix needs the operator's word. By the code, a restart of the switch or the exporter gives that today.

## Test

`RouterSamplersTest.aPortWhoseOwnRateIsRemovedComesToHaveItsDomains`, marked as expected to fail.
