# C-4202. An attack that narrows has a report that cannot be printed

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

There were rules on bytes and on packets, for hosts and /24s. An attack on a /24 of 32 Gbps and 40 Mpps turned to one host, at 40 Gbps and 10 Mpps. `incident show` then died with `StringIndexOutOfBoundsException`, and the API gave a peak of at most 10.1 Mpps beside values of 40. It showed in 2 runs of 2, and not when the packets kept their size.

## Cause

`LiveIncident.followTarget` checks only the leading measure, clears every series' peak, and keeps its values. `IncidentReport.plot` picks a bar by the value over the peak.

## Fix

A move of the target no longer clears anything. The peaks and the series are the attack's, so a peak is always the largest of its series. The command scales its bars by the largest value, since saved incidents may have the contradiction.

## Test

`RecordedAttacksTest.peaksBoundTheirSeriesAfterAnAttackNarrowsWithLargerPackets` and `IncidentListTest.aReportIsPrintedThoughItsSeriesExceedsItsPeak`. The tester's script and its control pass on real processes.

## Cost

A peak from before the narrowing includes the wider prefix's ordinary traffic.
