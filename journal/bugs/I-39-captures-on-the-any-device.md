# I-39. Captures on Linux's `any` device lost traffic

**Fixed.**

## How it showed

Found by [an independent tester of the clients and connectors](../runs/testing-clients-once-more.md), at `bbafaf82`. Answers were `ok` and exact, and had none of the traffic:

- with `tcpdump -i any` on a link with two VLAN tags, in 15 epochs of 15;
- with pmacct's sFlow and `pcap_interface: any`, in 10 of 10.

## Cause

The kernel gave the cooked header the innermost type, but left the inner tag in the payload. That was read as an IP header, and taken to have been malformed on the wire. Only one kernel was tried.

pmacct sends the cooked header, and calls it Ethernet. The padding of its address was read as the type, so no sample seemed to have IP.

## Fix

After a cooked header, tags are skipped if the last repeats the header's type and an IP header of that version follows. An IPv4 packet of 2,048 bytes has the same bytes there, so a header with a right checksum is read as it stands, unless the one behind the tag is right too, and fills the frame. An IPv6 flow label can have them too, so a header that begins as IPv6 does is taken for a tag only if the one behind it states a length that fills the frame, by the original length that the capture records. Where neither reading fills the frame, as after a mirror port has truncated it, a sound header behind the tag wins.

An sFlow sample without IP that reads as a cooked header and an IP packet is a lost sample (`frames_unknown_link`). It is not counted, because it names no card, and `any` sees a packet again at each bond, bridge and VLAN. A few such samples widen the bound, and many make the switch `missing`.

## Test

In `CookedFramesTest`, `tagsThatWereLeftInThePayloadAreSkipped` and `samplesWithACookedHeaderAreLostAndNotTakenToLackIp` fail without the fix. The others are controls, with lengths, labels and addresses that look like those.
On real processes, tcpdump with 802.1ad, tcpdump with two 802.1Q tags, and pmacct were each wrong in 5 epochs of 5 before the fix. After it both captures were right in all 5, and pmacct was `missing`. One tag on `any`, two on a named card, and pmacct on a named card were right in all 5. The machine's load was about 80.

[An independent tester](../runs/testing-the-fixes-for-edges-and-tags.md) confirmed these cases, but the first form of the fix, which did not use the original length, misread some untagged IPv6 packets of 24 to 28 kB that were right before, and every packet to certain addresses under an inner tag of priority 2.
`theFlowLabelOfAHugePacketFromAnOrdinarySourceIsNotTakenForATag` and `aTagIsSkippedWhateverTheDestination` fail with that form.
[Another](../runs/testing-the-second-fixes-for-tags-and-late-keys.md) found both right with the second form, which however misreads IPv6 under an inner tag of priority 3 if the frame was truncated before the capture.
`aTagIsSkippedInAFrameThatAMirrorPortTruncated` fails with that form.
[A third](../runs/testing-the-last-fix-for-tags.md) found all these cases right with the last form, which however misreads rare untagged packets of 2,048 bytes (IPv4) or 24 to 28 kB (IPv6) if the frame was truncated before the capture, a regression against `bbafaf82`.
`aTruncatedPacketThatLooksLikeATagHasNone` shows that, and is marked as expected to fail. Where neither reading fills the frame, the IP header is taken for a tag.

## Cost

pmacct's sFlow from `any` keeps its switch `missing`. Name the card. Each cooked frame takes a few more comparisons, which were not timed.

## How it was closed

A live capture on `any` is now refused, since it also sees a packet again at each bridge, bond and VLAN. In a file, where the lengths do not decide, the IPv6 reading whose addresses are both routable wins. If that does not decide either, the switch is `missing` from the epoch (`frames_ambiguous`), and does not guess.
The marked test passes unchanged, and `aTruncatedFrameThatFitsBothReadingsSpoilsItsEpochInAFile` has the other case.
