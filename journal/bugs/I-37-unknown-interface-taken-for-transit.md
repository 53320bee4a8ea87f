# I-37. Flows from an unknown interface were left out as transit

## How it showed

Found by an independent tester of the clients and connectors, at `a7807149`. pmacct's nfprobe gives every flow the interface 0. With `edge_interfaces` set to its card's index, every answer counted the switch, was `ok` and exact, and had no key, over NetFlow v5 and IPFIX.
So it was in 5 epochs of 5 with pmacct's sFlow, which gives every sample the input 0x3FFFFFFF.

[Another tester](../runs/testing-clients-once-more.md) got empty `ok` answers in 15 epochs of 15 at `bbafaf82`, from pmacct's sFlow with `pcap_ifindex: hash`. It numbered the card 1,612,239,669, which was listed.

## Cause

The readers of flows took 0 for an interface that is not listed. In sFlow, the top two bits of an input are its format, so a number from 2^30 up matched no listed one.

## Fix

Until a stream has named some other interface, 0 is unknown, and makes the switch `missing` (`records_unknown_interface`), unless it is listed. So is sFlow's 0x3FFFFFFF, unless the sample was taken at its output port.
An sFlow input whose format is not that of an index is always unknown.

**What remains.** Routers give 0 for the packets that they send themselves, and a record does not show which is meant. Taking every 0 as unknown would keep such routers `missing`, and was not tried.
Files and pipes were not changed, and what is said of them comes from reading the code.

## Test

Both cases of `ExportedCountsTest.anExporterThatNamesNoInterfaceIsNotAllTransit` fail without the fix, and `interfaceZeroMayBeListedOrBeARoutersOwnPackets` is the control. `edgeTrafficWhoseInterfaceIsSometimesUnknownIsNotLeftOut` is marked as expected to fail.
On real processes, pmacct's v5 and IPFIX were each wrong in 4 epochs of 5 before the fix, and `missing` in the fifth. After it they were `missing` in all. Without the setting, IPFIX was right in all 5.

`SflowWithoutInputsTest.anAgentThatNamesNoInputSpoilsItsEpochs` fails without the fix for sFlow. With it, real pmacct was `missing` in 5 epochs of 5, and right in all 5 without the setting.

`anInputThatIsNoIndexIsNotTransit` fails without the fix for formats. pmacct with that hash was wrong in 5 epochs of 5 before it, and `missing` from all 5 after it. With a hash under 2^30 it was right in all 5.

[An independent tester](../runs/testing-the-fixes-for-edges-and-tags.md) confirmed the fix for formats and found no wrong answer, but a pmacct whose core card alone has a large hash was right before it, and is now `missing`.

## Cost

With `edge_interfaces`, a stream that only ever has the router's own packets keeps its switch `missing`. Stop exporting it.
So does an sFlow agent that gives any input another format, which sFlow does not allow. Give pmacct `pcap_ifindex: sys`.

## How it was closed

A listener now puts a flow from interface 0 into the bound of each epoch that it spans: as packets of unknown key, or as lost samples if the router samples. So a router's own packets cost a little accuracy, and edge traffic is never left out unseen.
`ExportedCountsTest.edgeTrafficWhoseInterfaceIsSometimesUnknownIsNotLeftOut` checks the bound, for IPFIX and v5. A live pipe takes the same path. A file is by definition the traffic that its records state, and is unchanged.

So it is with sFlow's inputs 0 and 0x3FFFFFFF, unless the second was sampled at its output, as the device's own packets are. `SflowWithoutInputsTest.aPacketThatMayHaveEnteredAtTheEdgeIsInTheBound` checks that.
