# K-2. Six kinds of input gave `ok` answers that were too low

**Not fixed: [a limit of what any receiver can know](../../docs/reference/input-limits.md).** If a router's active timeout is raised and the router does not say so in its options, `ok` answers lack a flow that it holds until that flow's first record arrives. *No fix is possible.*

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

The documents admitted six cases:

1. One of several exporters was silent for a minute.
2. A router's active timeout was raised, or one stream mixed monitors with different timeouts.
3. `repeats_flow_start` was set, and the timeout was really longer than stated.
4. A router dropped samples without counting them.
5. The kernel dropped packets before tcpdump read them.
6. A replayed file had sets that could not be read.

## Cause

In each, the switch took the absence of records for the absence of traffic.

## Fix

1. Fixed as [I-5](I-5-silent-line-card.md).
2. **Partly fixed.** A longer timeout in options spoils whatever is open, and each monitor's statement is now kept by its scope. A record that is over 25 s old does so too, now even if its first epoch is still open, and a timeout that was seen is never forgotten ([I-10](I-10-active-timeout.md)).
   What remains is the time between a silent raise and the first long record, and **no fix exists for that.** Take two routers with the same short flows. One has its timeout raised and holds a new long flow. The other has no such flow.
   They send the same datagrams until that flow's first record, which may be 30 minutes later. A report is of use for only 30 s, so a switch that is right about the first router is `missing` for the second, which is healthy.
   Watching for a long flow's overdue next record was considered. It would not see a new flow, and would put the switch out whenever a flow ends at an export. Have routers state their timeouts in options every 10 s, which closes this case.
   At first it did not: a timeout of 15 s that was raised just after its options hid a flow for an epoch, which was finalized before the next. Unless `export_delay_ms` is fixed, an epoch now waits for options
   that come a whole timeout after its close, if they are due within 29 s.
3. **Fixed, down to case 2.** A record begins where its flow's last one ended ([I-11](I-11-repeated-flow-start.md)). A longer timeout is then spread truly if it can be waited for, and otherwise keeps the switch out from the first such record.
4. **Fixed where the agent counts its pool.** `SamplePool` compares the samples that arrive with sFlow's `sample_pool`, and spoils the open epochs once about 100 are lacking beyond a tenth, or 700 beyond a hundredth.
   What remains is open as [I-18](I-18-losses-inside-an-exporter.md). Samples that are delayed on their way are [I-19](I-19-samples-have-no-time.md).
5. **Fixed for the documented buffer, and for a smaller one of a local tcpdump or dumpcap.** What remains is open as [I-20](I-20-drops-before-a-capture.md).
6. **Fixed.** A set that has no template, or that has IP addresses and lacks another needed element, makes the switch `missing` from the record before it to the record after it. Options, flows without IP addresses and frames that are not IP are skipped as before, and an empty file is an idle switch.

## Test

In `ExportGapsTest`, `aRepeatedStartDoesNotSqueezeTheRecordsOfALongerTimeout`, `aRepeatedStartDoesNotHideATimeoutThatIsTooLong` and `samplesThatOnlyThePoolShowsToBeLostSpoilTheirEpochs` failed before the fixes.
`aTimeoutThatIsRaisedWithoutAWordDoesNotHideAFlow` shows what remains of case 2, and is marked as expected to fail.
`aTimeoutThatIsRaisedBetweenTwoOptionsDoesNotHideAFlow` failed before its fix, and so did `aBurstAtAnAgentThatReadsItsPoolFirstIsNoLoss`, in which a sound agent was taken to drop samples. The real pmacct, and a real sFlow capture, raised no false alarm.

`IpfixTraceTest.flowsThatCannotBeReadSpoilTheEpochsBetweenTheRecordsAroundThem` and `aFileOfWhichNothingCanBeReadIsNoIdleSwitch` fail without the fix of case 6.
`aSetThatWasSkippedLongBeforeARestartSpoilsNothingAfterIt` covers a fault of its first form, which kept a restarted switch out until its next record, or for good.

## Cost

A router that repeats its timeouts in options is waited for until the next, which is at most 25 s after the close with options every 10 s.
An sFlow agent whose pool is over 1% more than its samples and rate account for is `missing` from some epochs.
A file that ends with an unreadable set leaves its switch `missing` from its last record on.

## How it was closed

`FlowExportLimitsTest.aFlowThatARaisedTimeoutStillHoldsLooksLikeNoFlow` replaces the marked test, and `theFirstRecordOfAHeldFlowIsShownAndGuardsLaterEpochs` shows the later trace.
Two traces were being ignored, and are now used. A stream with only transit needed no known timeout, and the age of transit said nothing about the monitor that also holds the edge's flows (`VendorRecordsTest.aStreamOfOnlyTransitMustShowItsTimeoutToo`, `oldTransitShowsALongTimeoutOnlyOfItsOwnMonitor`).
