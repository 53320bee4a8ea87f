# I-28. sFlow samples from egress were counted a second time

**Fixed.**

## How it showed

Found by an independent tester of clients and inputs, at `b8e48d7c`.

An agent sampled two ports in both directions. Without `edge_interfaces`, every answer was `ok` with 2,000 packets for 1,000.

After the first fix, a second tester got the same 2,000 at `c56ffd17`, when the sample from egress gave its output as a bundle, as several ports or as unknown, or gave no input.

## Cause

[I-6](I-6-biflows-and-egress.md) covered only flows. The reader of sFlow skipped a sample's output port.

## Fix

Without `edge_interfaces`, a sample spoils its epoch if its sampler is on its output port and not on its input port (`records_unknown_direction`). Leaving such samples out would be wrong for a router that samples only on egress.
Packets that the device itself sends have no input port, and count as before. So do those that leave by the port that they came in by, since their samples do not show a direction.

A sample is now also taken to be from egress if its input is another port, which has sampled its own ingress since the agent started. That port has had its turn at the packet, whatever the output is.

A third tester found that each sub-agent learnt this for itself, so a packet that crossed from one line card to another still counted twice. An agent's sub-agents now share it, as [I-31](I-31-bundles-at-the-edge.md) describes.

What remains looks just like sound input, which must be counted, so the samples allow no fix:

- Between two bundles, the two samples are those of two packets that enter by two members of one bundle.
- With no input, the sample is that of a packet which the device itself sends.
- A packet that leaves by the port that it came in by gives the samples of two that enter there.
- Until the input port's first sample, the other sampler may be a member of it.
- A port whose packets no sampler sees gives what a quiet one gives.

With `edge_interfaces`, samples from egress are left out on purpose, so an edge port that was not sampled on ingress was in no answer. The real capture below showed that when both its ports were listed, which the switch's own advice invited.
Such a sample now spoils its epoch unless its input port has given a sample from ingress, in any sub-agent, and at most 1,000 samples' worth of its packets have been seen leaving since. Frames without IP spoil nothing.
The first samples after a port's sampling has changed remain. They are also what a sound router gives for one packet that it floods to many ports, so a lower limit would only trade one fault for the other.

Without the setting, the first rule also keeps out an agent that samples one port in both directions and no other, though it sees each packet once. The real capture in `RealCapturesIT.sflowAgreesWithTshark` is of such an agent. Listing the sampled port counts what enters there.
Counting a sample from egress while no other sample had shown its input port was tried, and taken back. A tester of it got wrong `ok` answers: 3,000 for 1,000 replicated packets, and 2,000 where ingress named a member and egress its bundle.

An independent tester's scripted agent named the bundle on ingress and its member on egress. With both listed, it was right before the fourth fix, and `missing` from all five epochs after it.
Taking such a sample from ingress to vouch for its sampler's port too was tried in unit tests, and left out. It counted that agent, but a router that samples only egress then lacked a port's traffic in a complete epoch.

## Test

`SflowCollectorTest.aSampleFromEgressSpoilsItsEpochUnlessTheEdgeIsNamed`. The tester's agent was then `missing` from all five epochs, and exact when it sampled only ingress, as was pmacct.
`ExportGapsTest.moreSamplersThanAreFollowedSpoilTheirEpochs` had an egress sampler by accident. Each of its samplers now samples its own input port.

`aSampleOfWhatItsInputPortSamplesTooSpoilsItsEpoch` has the second fix. The tester's agent was then `missing` from all five epochs for each of the three outputs, and exact on ingress only, on a bundle's members, and with `edge_interfaces`. With no input it was still wrong.
The first test's bundle was port 7, which its set-up also has sample itself. That is now a case from egress, and the bundle is port 6.
`onlyOneAgentsSubAgentsShareTheirIngressPorts` fails without the third fix.
`aPacketBetweenTwoBundlesIsNotCountedTwice`, `aPacketThatLeavesByItsInputPortIsNotCountedTwice`, `aPacketWhoseInputIsNotKnownOnEgressIsNotCountedTwice`, `aPacketThatLeavesByAListedMemberOfAnUnlistedBundleIsNotCountedTwice`, `samplingThatHasMovedIsNoticedAtOnce` and `anEdgePortThatIsNotSampledAtAllIsNotLeftOutUnseen` are marked as expected to fail.

`aPacketThatIsSampledOnlyOnEgressIsNotLeftOutUnseen`, `samplingThatHasMovedToABundlesMembersIsNoticed` and `RealCapturesIT.sflowFromAnEdgePortThatIsSeenOnlyLeavingIsALoss` fail without the fourth fix. `aRouterThatSamplesBothWaysIsInEveryEpochOnceItsEdgeHasGivenASample` is its control.
On real processes, a scripted agent that sampled only egress gave five empty `ok` answers for 1,000 packets before it, and was `missing` from all five after it. One that sampled both ways was right in all five, before and after.
`aRouterThatNamesTheBundleOnIngressAndItsMemberOnEgressIsCounted` is marked as expected to fail. `aSampleThatNamesAnotherInputDoesNotShowThatItsPortSamplesIngress` failed with the change that was left out.

## Cost

A router that samples on egress is `missing` until that is turned off or `edge_interfaces` is set. A sender cannot cause it at a router that samples only ingress.
If a router's sampling is moved from a bundle to its members, restart the switch, which would take the members' samples to be from egress.
With `edge_interfaces`, a router that samples both ways loses the epochs in which an edge port's packets are seen leaving before that port's first sample. By reasoning, that is about one for each quiet port after the switch starts, and more if its packets are flooded.
It stays `missing` if it names a listed bundle as the input only on egress or only on ingress, and often is if it copies one port's packets to hundreds of sampled ports. A router that samples only ingress pays nothing.

## How it was closed

[Port counters](../sflow-checks.md#counters-are-a-gate) now show a double count, a moved sampler and an unsampled edge port (`SflowPortCountersTest`). Three traces in the samples themselves are also used:

- A packet that turns round at a port which is known to sample on egress is in the bound, and is not counted.
- A port that samples for itself, after other ports were taken for its members, spoils that epoch.
- Thirty unicast packets in a row that are seen only at their output are enough, where it took 1,000.

What leaves no trace is [a stated limit](../../docs/reference/input-limits.md#sflow), with its twins in `SflowTwinHistoriesTest`. A router that samples both ways now contributes without a list of edge ports.
One that names a bundle in one direction and its member in the other is still `missing`, and says why. Its samples also fit a router that samples only on egress. Its counters could tell the two apart, but that was not built.
`SflowPortCountersTest.aRouterThatNamesTheBundleOnIngressAndItsMemberOnEgressIsCounted` is marked, and shows it.

## The last router

That is now built. A sample that names a bundle vouches for its sampler's own port once that port's counters have agreed with at least 30 such samples over 5 s, and while they show no fault.
The marked test passes, and `aSamplerThatItsOwnCountersContradictIsNotTakenForAMember` is its control. Without counters the samples still fit two counts, and the switch is `missing`.

## Where nothing shows the direction

That a count cannot be known does not make it exact. A sample from egress without an input is now in the bound, if its device forwards. Without counters, so is one that leaves by its input port, and a bundle's member that samples both directions keeps the switch `missing`.
So a router with one port must poll its counters. `SflowTwinHistoriesTest` shows these.

Two faults still sent the same bytes as a healthy agent, but their samples do show the risk:

- Two samplers name one input that is neither's port. They may be members of the input's bundle, or one of the output's. Without counters the switch is `missing`.
- A sample from egress names no input, at a device where packets enter by another port. It may be a host's own packet, or a forwarded one. It is in the bound.

The switch prints `samples_packets_once: true` for both, and so does `source check`. Samples that refute that line still spoil their epochs.
`aPacketBetweenTwoBundlesIsNotCountedTwice` and `aPacketWhoseOtherPortIsNeverKnownIsNotCountedTwice` fail without this. Their healthy twins count in full with the line, which is the cost.
