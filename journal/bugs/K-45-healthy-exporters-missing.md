# K-45. Some healthy exporters are always missing

**Open.** An exporter that samples whole flows stays `missing`, and one with a timeout of 60 s and options once a minute needs the `sampling_rate` that `source check` prints.

## How it showed

Found by a model that reviewed the project's record and code. With scripted copies of publicly reported exporters.

## Cause

Each looks like a fault.

## Fix

Records of ARP are skipped. `FlowSequence` knows exporters that count their templates, and tells probes with one source id apart once any recent number has come twice.

With times in whole seconds, each epoch counts the least that it can have of a flow, and bounds the rest (`CoarseSpread`). 200 random routers with such times were played in virtual time. The unsampled ones contributed to no epoch before, and now to 1,109, none of them wrong.
The bound was 18% of their traffic, so 1,098 of those were degraded at a threshold of two fifths of one flood.

By arrival, the doubt about the clock is added to that second. Twelve random routers with only such uptimes had failed to contribute, and are now within their bounds in all 288 epochs (`WholeSecondsByArrivalTest`). The bound is 29% of the traffic with scans every 100 ms, and 53% with one a second.

The test found a wrong answer too: a sparse stream whose seconds begin off the true ones was never found to be coarse. Five lengths of flow in whole seconds now show it.

## Why no more is possible for the other two

- A flood of one flow is left out whole, 99 times in 100, by a sampler of 1 flow in 100. It can have any size, so no bound holds.
- With options once a minute, the rate at the end of a flow of 60 s can be stated 120 s after its first close. Until then the exports are those of the faulty router of K-24.

## Test

`VendorRecordsTest.anExporterMayCountItsTemplatesInItsSequence`, `probesWithOneSourceIdAndNeighbouringNumbersAreToldApart` and `theTrafficOfARouterWithWholeSecondsIsWithinTheBound`. The cases of those and of ARP pass on real processes. `LongTimeoutsTest.withOptionsOnceAMinuteARouterIsInEveryEpoch` is marked.

## Cost

A router with whole seconds widens the bound of every answer that includes it, where it was only `missing`. A `device` filter leaves it out.
