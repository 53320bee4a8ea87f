# I-18. An exporter can lose packets before it counts them

**Open.** `ok` answers lack packets that an exporter loses before any of its counters while it keeps to its timeouts, and a loss of sFlow samples that is too small to tell from chance. *No fix is possible.*

## How it showed

This is case 4 of [K-2](K-2-input-that-reads-too-low.md). The real softflowd, with its default buffer, was paused for 7 s between two exports, and two answers were too low.

## Cause

The exporter's datagrams are numbered in order and on time, and only their totals are smaller.

## Fix

Every loss that leaves a trace is acted on: in sequence numbers, in sFlow's drops and pool, and in overdue records ([I-7](I-7-exporter-stalls.md)). softflowd's documented command has a buffer of 64 MB, with which two such pauses lost nothing.

No fix exists for the rest. A probe that loses 40% of a flow's packets sends byte for byte, and at the same times, what a sound probe sends for a flow with 40% fewer. The second must be in the answer.
Likewise a few samples that are dropped without a count are what a sound random sampler gives by chance.

## Test

`ExportGapsTest.packetsThatAProbeLosesBetweenTwoExportsSpoilTheirEpochs` is marked as expected to fail.

## Cost

None.
