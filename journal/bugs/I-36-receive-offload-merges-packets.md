# I-36. Receive offload merged packets before a probe counted them

**Fixed.** A live pipe must come from `highwater capture`, which undoes merges, and a probe counts only while the switch watches its card ([the decision](../only-our-capture-in-a-pipe.md)). The tests are `LiveCaptureRulesTest.liveClassicPcapIsRefusedBeforeAnyPacketCounts` and `ProbeExportsTest.aProbeCountsOnlyWhileItsCardIsWatched`. The sections below describe the earlier, partial fixes.

## How it showed

Found by an independent tester of the clients and connectors, at `a7807149`. A real TCP connection put 10,000 full frames an epoch on a link whose receiving end had offload on. softflowd, and pmacct's sFlow at 1 in 1, gave `ok` and exact answers of about 500 packets.
The guide said to turn offload off only for tcpdump.

Another tester followed the corrected guide, which named only receive offload, and had the probe's own host send such a stream. pmacct's sFlow gave `ok` answers of 500 packets for 10,000, and softflowd of 2,500.

A third ran the command as it then was, and sent UDP with `UDP_SEGMENT`, as QUIC servers do. tcpdump, softflowd and pmacct's sFlow each gave `ok` answers of 500 packets for 10,000, in 4 epochs of 4.
`tso` covers only TCP, so the command now has `tx-udp-segmentation off` too. With that, the tester found all three right in all 4.

## Cause

The kernel joins a flow's segments before a probe sees them, here into packets of 29 kB. With segmentation offload, it cuts up what it sends only after a probe has seen it. Only sampled input was checked for packets that are too long.

## Fix

The guide now says to turn both kinds of offload off for every probe, and so does the switch's log. A TCP record from softflowd over IPFIX makes the switch `missing` (`records_oversized`) if its packets average more than 9,216 bytes, and more than `max_packet_bytes`.
Flows from a loopback address are excepted, since their packets really are that long.

**What remains.** A few merged segments have the size of a jumbo frame, so no limit on size can find them all. We tried checking every unsampled export against `max_packet_bytes`, in one run of five epochs. softflowd and pmacct's sFlow with offload were then `missing` in all, but so was a healthy loopback link with UDP packets of 29 kB, which is right without the check. So that was left out.
It was not tried on pipes. tcpdump with offload on was wrong in 5 epochs of 5.

## Test

`ExportedCountsTest.packetsThatWereMergedBeforeSoftflowdSawThemAreNotCountedAsOne` fails without the fix. Jumbo frames and loopback are controls.
On real processes, softflowd with offload was wrong in 5 epochs of 5 before the fix, and `missing` in all after it. Without offload it was right in all 5. pmacct's sFlow at 1 in 1 was still wrong in all 5.
With `tso off gso off`, both probes were right about their host's own stream in all 5.

## Cost

softflowd needs a higher `max_packet_bytes` where packets really are longer, as on a loopback device with other addresses. While offload is on, any sender can make the switch `missing`.

## How it was closed

Linux tells [the switch's own capture](../own-capture.md) each merged frame's segment size, so offloads may stay on. For other meters, a packet that no link carries is now acted on in every export and in live pipes, and not only in softflowd's TCP. The healthy loopback link that ruled this out before is excepted by its addresses.

## Small merges

A pipe doubts any packet of over 1,500 bytes, unless `highwater capture` wrote it or `max_packet_bytes` allows it. A listener does the same for a record's mean, from softflowd or from a pmacct on its own host.
`PipeLimitsTest.twoSegmentsThatWereMergedAreNotCountedAsOne` and `MiscountingExportersTest.twoMergedPacketsAreNotCountedAsOne` show it. With real TCP, GRO and tcpdump the switch is `missing` from all six epochs, and without GRO it is right.
A link with jumbo frames needs that setting.

Three more signs are now used:

- A local probe's card is asked. While GRO or LRO is on and frames arrive, the switch is `missing`, and prints the command (`ProbeTest.framesOfACardThatMergesMayBeSeveralPackets`).
- pmacct's samples name no port at either end, so a remote one is held to 1,500 bytes too (`SflowCollectorTest.aProbesLongPacketMayBeMergedOnesUnlessJumbosAreStated`).
- In a pipe, merged TCP over IPv4 has a partial checksum, and the next such packet skips IP ids. `SmallMerges` puts the hidden segments in the bound (`PipeLimitsTest.segmentsThatWereMergedIntoASmallPacketAreInTheBound`).
  The checksum alone would also doubt every packet of a sound virtual card.

A remote probe is `missing` until `frames_are_plain: true` states that its card merges nothing (`twoSmallMergedPacketsAreNotCountedAsOne`).

The checksum alone now puts IPv6, and a packet that no other follows, in the bound with a segment for each byte (`soAreThoseOfAConnectionsLastPacket`, `soAreThoseOverIpv6UnlessTheCardIsVirtual`). A successor with a whole checksum counts the segments too, where it was overlooked.
A virtual card that has shown no unmerged packet with that checksum needs `frames_are_plain`, or its bounds are wide.

## Merged UDP

With real GRO and tcpdump, 850 datagrams an epoch came as 250 packets, and 6 `ok` answers of 6 lacked their key.
TCP's rule does not carry over. UDP has no bare acknowledgements by which to know a virtual card, and an unconnected socket's ids skip by themselves.
But on a virtual card all of a flow's checksums are partial. So once one flow has had both kinds, beyond chance, each partial one puts 127 more datagrams in the bound (`soAreMergedDatagramsOnceAFlowHasHadBothKindsOfChecksum`). That costs a checksum and a hash for each UDP packet of another writer's pipe.

## What remains

- A card that merges in hardware may write a whole checksum. Its record is that of one longer packet. `soAreThoseThatACardMergedAndGaveAWholeChecksum` is marked.
- A virtual card leaves the partial checksum in all packets, so only IPv4's ids show a merge.
- One sound packet in 65,536 has that checksum by chance. Doubting each would put about 2% of a sound link's full packets in the bound, so one is believed if 256 others have passed since the last.
- UDP whose every packet is merged has the checksums of a virtual card. Linux merges it only on request.

The guide's `ethtool` command and `highwater capture` each prevent all of these.
