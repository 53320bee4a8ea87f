# I-38. With `edge_interfaces`, flows that were exported only on egress were left out

**Fixed, but for [a limit of what any receiver can know](../../docs/reference/input-limits.md):** a monitor on ingress that covers only part of one address family, and the first 30 or so samples after a sampled monitor is removed.

## How it showed

Found by [an independent tester of the clients and connectors](../runs/testing-clients-once-more.md), at `bbafaf82`. A scripted IPFIX router had a monitor only on egress. With its input port in `edge_interfaces`, every answer counted the switch, was `ok` and exact, and lacked all 1,000 packets: 10 epochs of 10.

## Cause

A record from egress was left out on the assumption that its edge port had exported the flow too. [I-28](I-28-sflow-from-egress.md) had ended that assumption only for sFlow.

## Fix

A record from egress whose input is listed spoils the open epochs (`records_unknown_direction`) until that port has given a record from ingress. It does so again once 1,000 records' worth have come from egress, over at least a minute, with none from ingress.
All streams from one address share this, whatever their source port and domain, since a flow enters at one line card and leaves at another.

**What remains.** One line card may empty its cache long before another, and two samplers pick different packets, so a shorter wait would take out healthy routers. Matching each flow from egress with its twin would need a table of all flows, fails under sampling, and was not tried.

## Test

In `FlowsFromEgressTest`, `anEdgePortThatIsSeenOnlyLeavingSpoilsItsEpochs` and `aMonitorThatHasLeftTheIngressIsMissed` fail without the fix. The controls are transit, a router's several streams, and a burst from a quiet port. `aMonitorThatMovesToTheEgressIsMissedAtOnce` is marked as expected to fail.
On real processes, the tester's router was wrong in 5 epochs of 5 before the fix, and `missing` from all 5 after it. With monitors on both sides, or on ingress only, it was right in all 5. The machine's load was about 80.

[An independent tester](../runs/testing-the-fixes-for-edges-and-tags.md) confirmed the fix with several streams and restarts and found no wrong answer, but a healthy router also loses the open epochs when a port has given over 1,000 records from egress, is quiet for a minute, and then gives another.

## Cost

With `edge_interfaces`, a router that exports both directions loses the open epochs whenever an edge port's first record since the switch started is one from egress. By reasoning, that happens up to once for each quiet port, and more often if egress is sampled more finely.
It stays `missing` if it names a listed port as the input only on egress, or exports ingress from another address or as NetFlow v5. A router that exports only ingress pays nothing.

## How it was closed

`IngressMonitors` now matches records by port, family and the seconds that they span, and judges when an epoch is finalized and all its records have come ([Facts about a router](../router-facts.md)).
`FlowsFromEgressTest.aMonitorThatMovesToTheEgressIsMissedAtOnce` passes unchanged, and `VendorRecordsTest.ipv6ThatIsSeenOnlyLeavingIsNotCoveredByAMonitorOfIpv4` covers the families.
Without sampling, a removal shows to within 250 ms. Otherwise the match is by whole seconds, so up to a second before a monitor is added, or a pause of under two, can go unseen. `FlowExportLimitsTest` has the two limits.
