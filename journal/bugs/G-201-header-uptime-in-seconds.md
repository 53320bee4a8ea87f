# G-201. A header's uptime in whole seconds moved bursts over a close

**Fixed.**

## How it showed

A scripted copy of a Juniper MX, as publicly reported, cut the uptime in NetFlow v9's header to seconds. A burst 0.6 s before a close was listed in the next epoch, in 12 `ok` answers of 12.

## Cause

`FlowClock` took that uptime for exact, so it placed the boot up to a second late.

## Fix

While all headers' uptimes are whole seconds apart, each allows a boot 999 ms earlier. Headers and arrivals from many points of the second narrow that range. Whatever exceeds 250 ms goes into the bound. See [Stated facts about flows](../stated-facts-about-flows.md).

## Test

`MiscountingExportersTest.aHeadersCoarseUptimeMovesNoFinelyTimedBurstOverAClose`. On real processes all 12 answers are now `ok` and right.

## Cost

An exporter with an exact uptime that sends on a perfect timer of whole seconds, at a multiple of 8 ms, looks the same and gets the wider bound.
