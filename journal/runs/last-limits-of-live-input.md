# The last limits of live input that lacked a proof

A limit stands only if two histories reach the switch as the same bytes at the same times, and the second is healthy. Three parts of
[the list](../../docs/reference/input-limits.md) had no such test, and two tests had no second reader. A reader who had written none of them tried each.
**Three of the five were too wide, and the product now tells those histories apart.**

| limit | verdict | test |
| --- | --- | --- |
| an XDP program's drops | **Too wide.** A driver that runs the program usually counts its verdicts (`ethtool -S`). Where Linux runs it, the card counts the frames as received. Both now go into the bound. What stays is a card that counts neither | `CaptureIT`, with a real program on a veth; `DropBoundsTest` |
| a driver's drops beside frames that Linux discards | **Too wide:** ARP explained a drop away, though Linux never counts ARP as discarded. It stands for tagged frames and other protocols, which are discarded or not as the host's programs want them | `DropBoundsTest` |
| a small tcpdump buffer, in a pause under 250 ms | Accepted. When a link falls quiet and ssh's connection loses its last segment, TCP sends that again after 200 ms. So late frames before a hole also come from a healthy writer | `PipeLimitsTest` |
| a line card that stops metering | Accepted. The datagrams are equal, and a card whose links are idle for a while is healthy. Sequence numbers count what was exported, not what flowed | `FlowExportLimitsTest` |
| whole seconds that wander | **Too wide.** The test is sound: its datagrams are equal, and one program that sends 2 s flows on a timer is healthy. But the row also covered a router whose thousands of flows all last whole seconds, which no healthy link shows. Five different lengths without one fraction now prove a coarse clock | `FlowExportLimitsTest` |

## Wrong guess

The first test of XDP passed as two equal histories: the switch's records and counters were the same. Printing the card's statistics then showed 150 frames received
in one history and 100 in the other. A test of two histories must compare what the switch *could* read, and not only what it does read.

Received frames are balanced against captured ones only while an XDP program runs whose verdicts the driver does not count. Some cards count frames that they then filter out, which would widen
every answer. No physical card was tried, and the counters' names were matched only against a veth's.
