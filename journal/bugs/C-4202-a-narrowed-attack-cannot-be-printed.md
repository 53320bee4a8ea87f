# C-4202. An attack that narrows has a report that cannot be printed

**Open.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

There were rules on bytes and on packets, for hosts and /24s. An attack on a /24 of 32 Gbps and 40 Mpps turned to one host, at 40 Gbps and 10 Mpps. `incident show` then died with `StringIndexOutOfBoundsException`, and the API gave a peak of at most 10.1 Mpps beside values of 40. It showed in 2 runs of 2, and not when the packets kept their size.

## Cause

`LiveIncident.followTarget` checks only the leading measure, clears every series' peak, and keeps its values. `IncidentReport.plot` picks a bar by the value over the peak.

## Fix

None has been tried. The tester proposed to scale by the largest value, and either keep the other measures' peaks or drop their earlier values.

## Test

`RecordedAttacksTest.peaksBoundTheirSeriesAfterAnAttackNarrowsWithLargerPackets` is marked as expected to fail. The same case passes without its trigger. The command's crash has no test of its own.
