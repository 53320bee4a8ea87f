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

## How soon it seals

A seal used to wait a fixed 500 ms and then for the next look at the counts. So every capture was [`slow`](bugs/PF-958-a-healthy-capture-is-always-slow.md), and every answer of its fleet waited 600 ms.
Counting lateness from a capture's usual delay would have ended only the warning. A shorter fixed wait would guess again. So each thing that the wait allowed for now has evidence of its own:

| what may still come | the evidence | from the close, by calculation |
| --- | --- | ---: |
| a frame on its way to a ring, or its drop | the first look, which asks the driver for fresh counts | 20 ms |
| drops that a driver counts by a timer | `DriverDelay`, which needs a second look; five come 8 ms apart | 28 ms |
| frames that explain a look's discards | the watermark passes that look by 20 ms, and trails the clock by 20 | 68 ms |
| frames in a block that is not full | the block is handed over | up to 50 ms more, without XDP |
| stamped frames behind a stalled processor | `KernelBacklogs`: a queue that holds frames and takes none keeps the old wait | 0 if healthy |

An idle link needs no second look, so its floor is 60 ms. The switch also opens the next epoch at once, since it reads only in an open epoch, and looks at a held seal every 4 ms in place of 50. The gain of each change by itself was not measured.
A pipe's statistics keep their times, and say what is counted in pcapng's `isb_endtime`. Either end may therefore be of the earlier release, and then keeps the old wait.

These are `source_delay_ms` on live veth pairs, with one coordinator and three switches on three cores of a half-loaded machine:

| source | before, idle | idle, 7 epochs | with up to 500 packets a second, or 10,000 for XDP |
| --- | ---: | ---: | ---: |
| `capture://` | 561 to 643 | 63 to 73 | 89 to 99 |
| `xdp://` | the same | not run | 71 to 104 |
| `highwater capture` into a pipe | not run | 69 to 80 | 79 to 127 |

All 14 first answers had all three switches, and were published 89 to 143 ms after the close. What stands in the way is the 20 ms of judgement, which is paid three times, and the blocks' 50 ms, which buys 38 s of a pause.

The fixed wait did cover two cases for half a second more. One is the first drops of a driver that counts received frames at once, reads its drops by a timer, and ignores the request for fresh counts. Such timers run every second or two, so it caught a quarter to a half of those.
The other is a processor that stands still between one frame's timestamp and its ring. That frame counts in the next epoch, or makes that one `missing` if it was stamped over 250 ms before the close. Both have [since been closed](bugs/K-3012-a-quick-seal-missed-late-news.md).

## Speed

One run at `4619be83`, on three cores of a 32-core machine whose load was 79, so these are floors. No work went into speed.

| | million packets a second | dropped |
| --- | ---: | ---: |
| two senders of small frames, which could go no faster | 0.71 | 0 of 4,000,000 |
| one core reading filled rings: frames of 60 bytes | 3.4 | 0 of 3,150,000 |
| frames of 1,514 bytes | 1.1 | 1,541 of 1,350,000, all counted |

The reader's rates are by the wall clock, and include the JVM's warm-up. Each batch of full frames filled the ring to 70%. Whether those drops came from a reader that had not finished the batch before was not looked into.
