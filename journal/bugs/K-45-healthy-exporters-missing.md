# K-45. Some healthy exporters are always missing

**Open.** An exporter that gives times in whole seconds, or samples whole flows, stays `missing`, and one with a timeout of 60 s and options once a minute needs `sampling_rate`.

## How it showed

Found by a model that reviewed the project's record and code. With scripted copies of publicly reported exporters.

## Cause

Each looks like a fault.

## Fix

Records of ARP are skipped. `FlowSequence` knows exporters that count their templates, and tells probes with one source id apart once any recent number has come twice.

Whole seconds leave up to a fifth of an epoch's traffic in doubt at each close. A report has one margin for all keys, so bounding that would degrade every answer, and it was not built. Sampled flows have no bound.

## Test

`VendorRecordsTest.anExporterMayCountItsTemplatesInItsSequence` and `probesWithOneSourceIdAndNeighbouringNumbersAreToldApart`. The cases of those two and of ARP pass on real processes. `aRouterWithWholeSecondsContributes` and `LongTimeoutsTest.withOptionsOnceAMinuteARouterIsInEveryEpoch` are marked. The last sends what the faulty router of K-24 does.

## Cost

None.
