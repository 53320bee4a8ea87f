# G-202. Flows without a direction counted twice

**Fixed.**

## How it showed

A scripted router metered both ways, and gave the direction 255, as Junos does, or none. All 12 answers were twice too high.

## Cause

Any record that did not say egress was taken for ingress.

## Fix

A record with an output port and no direction needs `samples_packets_once`. A monitor on egress always knows its output, so a record whose output is 0 needs nothing. See [Stated facts about flows](../stated-facts-about-flows.md).

## Test

`StatedFactsTest.forwardedFlowsWithoutADirectionCountOnlyIfPacketsAreStatedToBeMeteredOnce`. On real processes both forms are now `missing`.

## Cost

One more line for Junos, some IOS XE records and routers that export NetFlow v5. A template with neither element is still believed, which is a stated limit.
