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

One more line for Junos, some IOS XE records and routers that export NetFlow v5. 
## Records with neither element

The first fix still believed those, and a model that reviewed the record called that a bug. They now need the fact too (`StatedFactsTest.flowsWithNeitherADirectionNorAnOutputCountOnlyIfPacketsAreStatedToBeMeteredOnce`).
Two kinds of exporter are exempt, since they forward nothing: a known probe, and a program on loopback whose records name no port at all. Loopback is already exempt from stating `streams` and `edge_interfaces`. A router whose portless records are relayed to loopback is still believed.
Looking for repeated records was considered, and dropped: nProbe and others send like records for one key when they are healthy.
