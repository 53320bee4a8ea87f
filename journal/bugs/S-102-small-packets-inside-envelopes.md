# S-102. A flood of small packets overloads a switch inside every envelope

**Open.** A flood of small packets can make sums of bytes `degraded` inside their envelopes. Their bounds stay true.

## How it showed

Found by a model that tested the switch and had not written it. 48 queries stood on a link of 0.22 Gbps. A SYN flood of 0.19 Gbps made every first answer `no_data`, and left the switch 30 s behind.

## Cause

`CpuCost.add` reserves time for twice today's records. An envelope of bytes allows 70 times as many.

## Fix

Since [S-101](S-101-flood-takes-its-switch-out.md), the switch samples less and stays in every answer. In a rerun on shared cores, five of twelve epochs were `degraded`.

Pricing was built and taken out again. It charged each sum the table updates of an envelope full of 40-byte packets, as its counters are charged. One ordinary query then took 1.2 s of a switch's epoch.
`lab study capacity` with seed 1 refused 51 queries of the mix for the processor on `demo`, and 178 on `wide,switches=200`, where none had been. A switch with a million records an epoch took one share of 0.1%, and 2 of the mix's first 50 queries were refused in `StudiesTest`.

Most of that price is a share's sampling threshold, which starts each epoch at a twentieth of its final value. What is left to try is to start higher in a flood, and then price it.

## Test

`InsideEnvelopeTest.aSwitchHasTheTimeForSmallPacketsInsideEnvelopesOfBytes` is marked as expected to fail.
