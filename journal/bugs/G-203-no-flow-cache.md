# G-203. A router without a flow cache was always missing

**Fixed.**

## How it showed

A scripted copy of a Juniper PTX stated both timeouts as 0, and was `missing` from 12 epochs of 12.

## Cause

`StatedTimeouts` took 0 for not stated.

## Fix

Both elements, present and 0, state that there is no cache. A record that spans over a second refutes that, since 0 could also mean no timeout. See [Stated facts about flows](../stated-facts-about-flows.md).

## Test

`StatedFactsTest.timeoutsOfZeroMeanNoFlowCacheUntilALongFlowRefutesThat`. On real processes all 12 answers are `ok` and right.

## Cost

The router still waits for the default delay of 17 s, unless `export_delay_ms` is lower.
