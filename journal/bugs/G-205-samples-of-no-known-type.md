# G-205. Samples of no known type were skipped as "not IP"

**Fixed.**

## How it showed

By reading every place in the sFlow, packet, pcap and capture code that skips or clamps. Traffic behind a vendor's tag, or in a header with the wrong protocol number, was absent from `ok` answers.

## Cause

The parser knew what IP is, and called everything else "not IP". One mislabelled header, pmacct's on Linux's `any` device, had its own special case.

## Fix

`OtherProtocols` lists what is known not to count. The special case is deleted. These were found:

| input | before | now |
| --- | --- | --- |
| an unknown EtherType, LLC address, PPP protocol or IP version; a payload under MPLS that begins as IP but is neither IP nor Ethernet | skipped | in the bound, for samples and live captures |
| an sFlow sample of an unknown format, or beyond its datagram's count | skipped | a lost sample |
| decoded fields with a length under the IP header's, a protocol over 255 or a port over 65,535 | counted, with the high bits cut off | a lost sample |
| an agent's count of drops that is stuck at its maximum | one epoch lost, and then no drops | `missing` |
| a piped capture's total of drops that falls or is all ones | taken for a new start, or for unknown | the switch stops |
| a piped capture's drops of packets longer than 9,216 bytes | too few bytes in the bound, until one was seen | declared as more packets |

Three were left as they are. PPPoE and pseudowires are known tunnels, which the definition of a packet leaves out. A trace skips every frame that is not IP. A sample pool or port counter that stands still disables only a check, as one that the agent lacks does.

## Test

`UnreadableSamplesTest`, `PipeGapsTest.aFrameOfNoKnownTypeIsInTheBoundUnlessItIsReplayed`, `LiveCaptureRulesTest.aTotalOfDropsThatIsStuckAtItsMaximumIsDamage` and `RemoteCaptureTest.theBytesOfDroppedPacketsThatAreLongerThanJumbosAreInTheBound`.

## Cost

A harmless protocol that the list lacks widens bounds by its frames. A router is `missing` if those are over a tenth of its samples, and over 150 in an epoch.
