# I-27. A frame that was cut before its ports was counted with ports of 0

**Closed as a limit.** A router's ports are [taken as it gives them](../../docs/reference/input-limits.md).

## How it showed

Found by an independent tester of clients and inputs, at `b8e48d7c`.

Behind `tcpdump -s 160`, UDP from port 123 to 53 under a routing header of six segments was listed with ports of 0, in `ok` answers. So a sender could hide a flood from every filter on ports or flags.

A second tester showed the same in flow exports, at `c56ffd17`. softflowd gave those packets ports of 0, and pmacct the protocol 0 too. Both gave SCTP no ports, and softflowd gave later IPv6 fragments the protocol 0.

## Cause

The check of [I-9](I-9-unreadable-frames-in-a-pipe.md) skipped frames of 80 bytes or more, so that no sender could take the switch out. It also missed a cut inside the extension headers, and samples had no check.

## Fix

`IpParser` says which fields the capture cut off, of those that the packet's stated length has room for. The packet still counts, and the switch is left out of only that epoch's answers to queries that read such a field ([I-24](I-24-flags-of-flow-records.md)). No query is refused for it.

At a sampled input, such samples first go into the bound as lost, until the epoch has lost 18, which admission leaves room for. An sFlow sample that also lists its fields is read from those.
A capture's bound has no such term, and adding one to sums, totals and distinct counts was not tried.

A listener now doubts a flow record that shows where its exporter gave up (`UnknownFieldTracker.parsedByExporter`). If IPv6's protocol is an extension header, the protocol, ports and flags are unknown. If both ports are 0, they are unknown for SCTP, and for IPv6 from softflowd over IPFIX, which is known by its options and gives later fragments another protocol.

That last rule was first written for all IPv6, and withdrawn: later fragments rightly have no ports, so a sound router would be out of the queries on ports wherever it carries some. No rule on the record alone can tell the two apart.

Over NetFlow v9 softflowd sends no such options, so it is known by the number and layout of its template for IPv6. That was read from version 1.1.0, with each setting of `-A` and of `-T`. NetFlow v5 has no IPv6.
No other exporter is known to give up so. For pmacct's later fragments no fix is possible: a record of five whole datagrams in ten fragments is the same as one of ten small datagrams.

## Test

`PipeGapsTest.longHeadersCostOnlyTheFieldsThatWereCutOff` and `SflowCollectorTest.aFewSamplesThatAreCutBeforeTheirPortsWidenTheBoundAndMoreCostThoseFields`; `aPacketThatEndedBeforeItsPortsOnTheWireCostsNoField` is a control.
With real tcpdump, and with pmacct's sFlow, the switch was `missing` from the query on ports, and exact in all five epochs of one on addresses.

For flows, `FlowFieldsTest.fieldsThatAProbeDidNotReachAreUnknownButRefuseNoQuery` and `softflowdsIpv6WithoutPortsWasCutOff` have the faults and their controls. `anyExportersUdpThatWasCutOffHasUnknownPorts` and `laterFragmentsAreNotCountedUnderTheirFirstOnesPorts` are marked as expected to fail.
With both real probes over IPFIX, the switch was then `missing` from the query on ports, and exact in all five epochs of one on addresses. With two segments, or pmacct's `snaplen: 1518`, it was exact on ports too. softflowd over NetFlow v9 was still wrong in all five.
`overNetflowSoftflowdIsKnownByItsTemplate` fails without the rule for NetFlow v9. A first form of that rule missed the template that the documented `-A milli` gives, and the real probe was wrong in all five again.
It is now `missing` from the query on ports in all five, and right by address. With two segments it is right on ports too.
An independent tester then found that `-T vlan` and `-T ether` lengthen the template, and both were wrong in all five. `overNetflowSoftflowdIsKnownByItsTemplateWithFieldsOfTheLinkLayer` fails without their layouts. The real probe is now `missing` in all five with either, and with `-T vlan` and two segments it is right.

## Cost

With one IPv6 packet an epoch, a sender keeps a capture's switch out of the queries on ports, flags or the protocol, even those whose filter that packet would not pass. The answers say so, and capturing whole frames prevents it.
At a sampled input it takes over 18 samples an epoch, and fewer widen every bound as one lost datagram does. Queries on addresses, interfaces and devices keep the switch.

One such flow record keeps its switch out of those queries in each epoch that it spans. So behind softflowd or pmacct, a link with SCTP cannot serve queries on ports. Nor can one with IPv6 fragments behind softflowd, or at a router that gives an extension header as the protocol.
An exporter that has softflowd's template for NetFlow v9 is out of the queries on ports while it carries later IPv6 fragments.

## How it was closed

The two marked tests are now pairs of histories with equal bytes: `FlowExportLimitsTest.udpThatTheExporterGaveUpOnLooksLikeALaterFragment` and `aLaterFragmentUnderItsFirstOnesPortsLooksLikeAWholePacket`.
Putting every record without ports into the bound was considered again. A flood of fragments would then degrade every query on ports at a sound router, and take a sampled one out of them. A local probe can be replaced by `capture://`.

## Why it is open again

That a count cannot be known does not make it exact. Ports that a known exporter did not reach are now in the bound ([K-40](K-40-one-odd-flow.md)). Doing so for every record with port 0 would let a flood of fragments degrade all queries on ports at sound routers, and would not help where fragments carry their first one's ports. Two tests in `MiscountingExportersTest` are marked.

## pmacct

It is now known by its templates, so its ports of 0 are in the bound. So are those of TCP from a probe over NetFlow v5, where a real softflowd gave up behind a tag and IPv4 options.
The switch counts the later fragments at a local pmacct's card ([I-18](I-18-losses-inside-an-exporter.md)). They are in the bound as packets that may be absent, or under any port (`UnknownFields.GUESSED`). A remote pmacct needs `frames_are_plain: true`.
`ProbeExportsTest` and `CountedLossTest.portsThatWereMadeUpMayOverstateAnyKey` show it. With a real pmacct and a flood of fragments, all six answers by port were degraded and right.

## Any exporter

Ports of 0 are now in the bound at every exporter, for TCP and for IPv6. TCP is seldom in fragments, and any parser has a longest chain of IPv6 headers. That replaces the rules for softflowd's templates and NetFlow v5.
A TCP flow of several packets whose flags are 0 no longer passes for one that had none. `FlowFieldsTest.fieldsThatAProbeDidNotReachAreUnknownButRefuseNoQuery` and `flagsThatAreLeftAtZeroAreUnknownToo` fail without these.
The cost is that a flood of IPv6 or TCP fragments widens the bounds of queries on ports at a sound router too.

## Why no more is possible

No other exporter is known to do either, and nothing in a record shows it. The two pairs in `FlowExportLimitsTest` send equal bytes with different truths. Any record of two packets may hold a later fragment, so the only sound bound is all of every healthy router's traffic.

## How it ended

The rule under "Any exporter" did harm at sound routers ([I-877](I-877-fragments-degrade-port-queries.md)), and was withdrawn. `MiscountingExportersTest.aRoutersPortsOfZeroAreBelieved` and `aRoutersPortsAreBelievedForAllOfAFlowsPackets` replace the marked tests. See [Stated facts about flows](../stated-facts-about-flows.md).
