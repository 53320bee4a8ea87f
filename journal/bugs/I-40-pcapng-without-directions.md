# I-40. dumpcap's outgoing packets count as having entered

**Fixed** for live input. A file is by definition the traffic that entered.

## How it showed

Found by [an independent tester of the clients and connectors](../runs/testing-clients-once-more.md), at `bbafaf82`. `dumpcap -i CARD -w -` watched a card that `edge_interfaces` listed. In each epoch 1,000 packets entered and 500 left. Exact `ok` answers had all 1,500, in 10 epochs of 10, and in 5 of 5 when it was repeated. With `-f inbound` they were right in 5 of 5.

## Cause

Only packets that are flagged outbound are left out, and dumpcap flags none.

## Fix

None. A packet without a flag from a card that also sends looks like one from a one-way tap, which must be counted. The switch could be `missing` unless the interface's block names a filter with `inbound`. That would take out every tap whose writer records no such filter, and was not tried.
The guide now says to give dumpcap that filter.

## Test

`PipeGapsTest.aPacketThatLeftWithoutAFlagIsNotCountedAsEntering` is marked as expected to fail. `PcapTraceTest.edgesAreChosenByNumberOrNameAndOnlyInbound` has the packets that are flagged.

## Cost

None, since the code is unchanged.

## How it was closed

A live pcapng packet must now be flagged, or its interface must have the filter `inbound`. Otherwise the switch stops at that packet, and says what to change. Packets that are flagged outbound are left out even without `edge_interfaces`. `LiveCaptureRulesTest.aPacketWithoutADirectionIsRefusedAndNotCounted` replaces the marked test.
