# PF-952. A gated switch did not tell admission of a shift in traffic that no query sampled

A query for such traffic, submitted just after that epoch, could get an envelope below its matching traffic.

## How it showed

Found by a model that had not written the code, by reading. Half of a capture's packets then moved to another source port, with the same totals. Without a gate the switch sent a forecast in that epoch, and with one it sent none. The envelope itself was not observed.

## Cause

The switch sampled its `TrafficMix` from the records that reached the meter. Behind a gate those are few, and are chosen by the standing queries.

## Fix

`MixSample` takes each record once: from the gate if that sees it, and otherwise from the switch.

## Test

`GatedSwitchTest.admissionIsToldOfAShiftInTrafficThatNoQuerySamples`, with and without a gate.
