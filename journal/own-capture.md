# The switch captures for itself

**Outcome.** `capture://` reads Linux's packet rings through the foreign function API. It counts the packets of the wire with offloads on, proves an idle link idle, and puts counted drops in the bound.
`highwater capture` writes the same as pcapng. Only virtual cards were used: LRO, a card's own drop counters and late drivers follow the kernel's documented interfaces, and have met no hardware.

## The problem

The switch read tcpdump's pipe, and guessed the rest from `/proc`: whether tcpdump slept, how full its buffer might be, and which frames had left. Each guess had a healthy twin, and several rounds of review each found another hole ([I-20](bugs/I-20-drops-before-a-capture.md)).
With GRO on, as Linux has it by default, 10,000 packets gave an `ok` answer of 500 ([I-36](bugs/I-36-receive-offload-merges-packets.md)).

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Interface | AF_PACKET, with `PACKET_VNET_HDR` for segment sizes | libpcap gives no segment size. eBPF needs more privilege |
| Ring | Version 3, with blocks of 16 kB that are handed over after 50 ms | A prototype's 128 kB and 20 ms would fill 64 MB in 10 s of a pause, however light the traffic. Version 2's fixed slots hold half as many small frames (both calculated) |
| A card's state | rtnetlink | `/sys` shows the namespace in which it was mounted, so after `nsenter` it has another card of the same name |
| When drops are judged | Once every frame up to that look has been read | At once: `rx_dropped` also rises for each tagged frame that Linux discards *after* the capture, and only the frames themselves explain those |
| A card that is down | `missing` | Idle: a pulled mirror cable looks the same, and its traffic did flow |
| Merged frames in pcapng | One block for each packet of the wire | A custom option: other tools would count them wrongly |
| A gap in pcapng | A new section | The same |

## Fanout costs a frame as each ring fills

The first form gave each card four rings, with rollover. A reader was stopped, and small frames were sent from one process. Each figure is one run, at a load of about 75 on 32 cores.

| sent | dropped with four rings | with one ring |
| ---: | ---: | ---: |
| 60,000 | 0 | 0 |
| 200,000 | 1 | 0 |
| 400,000 | 127,796 | 88,279 |

Counted and dropped frames always added up to those sent. The single drop fits a kernel that rolls over only after a ring has refused a frame.
The wrong guess was that rtnetlink's number of queues is the number in use: a veth reports 32, and uses one. A card now gets a ring for each queue that ethtool shows, up to four. What fanout gains on a real card was not measured.

## What a dropped frame is worth

Linux counts a merged frame as one drop, and a classic filter cannot see whether a frame is merged. Three bounds were considered.

- **One packet a drop** is wrong: in `CaptureIT.droppedMergedFramesAreWithinTheBoundToo`, each is 20.
- **The card's packet count less what was captured** would be tight on a real card. But a veth counts a merged frame once, and some drivers update the count every 2 s, so it is no bound.
- **The worst case, by the frame's length,** was chosen. A filter sends frames over the MTU to a ring of their own, so a flood of small frames neither displaces them nor is priced like them.

With GRO off a small frame is one packet. With GRO on it is up to 1,522, so 70 drops widen a threshold of 100 kpps by a fifth, and one of 1 Gbit/s by 4%. That is true and loose. An eBPF filter that sums `gso_segs` would make it exact.
One case is left: a virtual card without GRO whose first merged frame under the MTU is itself dropped.

## Real traffic

Real sockets sent through a bridge, whose port had every offload off. A tcpdump there was the truth, and the capturing card had GRO on. Each ran once.

| traffic | packets on the wire | bytes | captured | records |
| --- | ---: | ---: | --- | ---: |
| TCP | 13,817 | 20,718,492 | the same | 641 |
| TCP over IPv6 | 14,013 | 21,008,944 | the same | 645 |
| the same, with BIG TCP allowed | 14,014 | 21,010,444 | the same | 595 |
| TCP in VXLAN | 14,312 | 21,459,808 | the same | 647 |
| UDP segments | 10,000 | 12,030,000 | the same | 1,000 |

## Speed

One run at `4619be83`, on three cores of a 32-core machine whose load was 79, so these are floors. No work went into speed.

| | million packets a second | dropped |
| --- | ---: | ---: |
| two senders of small frames, which could go no faster | 0.71 | 0 of 4,000,000 |
| one core reading filled rings: frames of 60 bytes | 3.4 | 0 of 3,150,000 |
| frames of 1,514 bytes | 1.1 | 1,541 of 1,350,000, all counted |

The reader's rates are by the wall clock, and include the JVM's warm-up. Each batch of full frames filled the ring to 70%. Whether those drops came from a reader that had not finished the batch before was not looked into.
