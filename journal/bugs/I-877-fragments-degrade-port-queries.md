# I-877. A few IPv6 fragments degraded queries on ports at sound routers

**Fixed.**

## How it showed

Later fragments of IPv6 or TCP have ports of 0. They widened the bounds of queries on ports, and an answer with a filter on ports then named an unsampled switch as `sampled`, since its total had become an estimate.

## Cause

The partial fix of [I-27](I-27-frames-cut-before-their-ports.md) doubted such ports at every exporter.

## Fix

They are doubted only at softflowd and pmacct, which are known to give up on long headers, and for SCTP. See [Stated facts about flows](../stated-facts-about-flows.md).

## Test

`MiscountingExportersTest.aRoutersPortsOfZeroAreBelieved`.

## Cost

An unknown exporter that gives up is believed, which is a stated limit.
