# One path for each piped format

**Outcome.** Live IPFIX in a pipe is counted by the same `Collector` as a listener's. Live pcapng must show directions and drops. Input that cannot give right answers stops the switch, with the line to change.

## The problem

`PipeSource` had grown to 702 lines, and decided completeness apart from `Collector`. It read IPFIX twice, to learn that it should have gone to a listener, and learnt that only after wrong answers ([I-29](bugs/I-29-exports-in-a-live-pipe.md)).
It served pcapng without statistics or directions, and so could not tell a sound writer from dumpcap ([I-9](bugs/I-9-unreadable-frames-in-a-pipe.md), [I-40](bugs/I-40-pcapng-without-directions.md)). With a bridge, a capture on `any` had 2,000 packets for 1,000.

## Choices (reasoned, not measured)

| question | chosen | not chosen, and why |
| --- | --- | --- |
| A local tcpdump, once nothing inspects it | Stop, and print `from: capture://eth1`. One look at `/proc` finds it | Serve it like a remote one: a quiet link would be `missing` again, and a small buffer would lose packets unseen |
| A remote tcpdump | Serve it as before | Refuse it: many routers and taps can run nothing else |
| Unsuitable input | Exit code 2, even before the switch has a plan | Be `missing` for good: an upgrade would look healthy to systemd |
| pcapng without statistics | dumpcap is known by its header. Any other is sealed nowhere, and refused after 26 s | Refuse at the first close: writers with statistics every 25 s were documented |
| An IPFIX record of several packets without a duration | Still a train of like packets, if the stated delay is under 2 s, which no flow cache's scan allows | The listener's rule: every documented writer of trains would be `missing`, or lose its TCP flags |
| A packet that no link carries | It spoils its epoch, and for ten minutes so does any packet over 1,500 bytes. A second epoch with one spoils all ten minutes | Only its epoch: a quieter epoch has only small merges, which look like jumbo frames. Always ten minutes: one odd frame would cost 120 epochs |
| A frame that is cut before its ports, or behind many tags | It widens the bound | Leave the switch out, as before: one packet an epoch let any sender do that |

## Frames that mislead

An Ethernet pseudowire without a control word, to a MAC address that begins with 4 or 6, was read as IP, and gave addresses that never existed.
Requiring a right checksum would skip generated traces, which often have none. Requiring the length to fill the frame would skip what a mirror port has truncated.
So `Payloads` weighs both readings. In 20,000 pseudowire frames between random addresses, none gave a record. Of 10,000 random IP packets under labels, whole, truncated or with a trailer, none was skipped (`MisleadingFramesTest`).
A frame that fits both readings can be crafted, so a live switch puts it in the bound.

BIG TCP and some segmentation offloads leave the IP length 0, and 80 kB counted as 0 bytes. The frame's length now counts. An IPv6 packet that really is empty also states 0, so its padding must not.
