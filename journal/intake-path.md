# The path of an exported record

One core took a third as many IPFIX records as nfcapd ([input-speed.md](input-speed.md)), and the aim is twice as many, for sFlow too.

## The socket

A C program read datagrams of 1,400 bytes, which another sent evenly over loopback. The figures are nanoseconds of the reader's processor time for a datagram, from single runs at a load of 100 on 32 cores.

| the reader | 10,000 a second | 40,000 a second |
| --- | ---: | ---: |
| `epoll_wait`, then `recvfrom` until empty | 4,010 | 3,440 |
| the same with `recvmmsg` | 3,880 | 3,460 |
| `recvfrom`, and a sleep of 1 ms | 2,080 | 1,140 |
| `recvmmsg`, and 1 ms | 2,300 | 1,260 |
| **`recvfrom`, and 4 ms** | **1,300** | **940** |
| `recvmmsg`, and 4 ms | 1,520 | 1,000 |

**`recvmmsg` gains nothing,** though the last entry expected it to be needed. The cost is the waking, and then the kernel's work for each datagram, and not the entry into the kernel.
So the listener stays on Java's channel, and sleeps once a pass has found several datagrams. It sleeps for as long as a burst of 10 Gbps would take to fill the buffer that Linux granted, and at most 4 ms. With Linux's default limit that is 0.2 ms.

## The roofline

Twice nfcapd's speed allows 135 ns for a flow at 1.2 million a second, and twice sfcapd's 400 ns for a sample at 600,000 ([the runs](runs/intake-and-floods-beside-peers.md)). That is about 350 and 1,000 cycles.
The table shares out profiles by `perf` of live runs with one query, taken while the changes were being made, at a load of 40 to 60.

| nanoseconds | a flow, at 1.2 million a second | a sample, at 360,000 |
| --- | ---: | ---: |
| the kernel's part of reading: a call for 26 flows of 55 bytes, or for 7 samples | 35 | 120 |
| decoding, checks and the buffer | 250 | 240 |
| the switch's thread, which reads the buffer and counts 131,072 destinations | 120 | 190 |

So for IPFIX the socket and the counting alone pass the allowance. nfcapd counts nothing.

## The collector

The last entry called the profile flat, and it is. But much of it was work that no record needs: boxed keys, a `TreeMap`, lists of fields, three readings of each stamp, a hash that only flows of over 4 s use, and a search for a rate that only options can change.

Each group of changes was put on the old code alone. Generated datagrams were replayed from memory in virtual time, three times, with `routers.options`, at a load of up to 110.
The figures are nanoseconds a record in `Collector.accept`: the range over the runs of the 5th percentile of their half seconds, which is what a quiet core takes. Medians were up to 1.7 times as high.
"Packets" are the lab's flows of one packet. "Router" has 16 ports, routing fields, and four flows in ten that last up to 10 s.

| | IPFIX, packets | IPFIX, router | sFlow, router | reading the buffer, sFlow |
| --- | ---: | ---: | ---: | ---: |
| before | 253 to 263 | 380 to 444 | 245 to 275 | 48 to 52 |
| `FlowReader`, and checks that are decided for a template or a datagram | 117 to 127 | 240 to 259 | | |
| primitive maps, a run of known seconds for each port, and no objects for a sample | 228 to 238 | 360 to 430 | 222 to 230 | 51 to 57 |
| numbers in the buffer with their lengths in front, in place of varints | 243 to 280 | 362 to 405 | 225 to 243 | 19 to 24 |
| **all** | **106 to 108** | **174 to 210** | **198 to 207** | **20 to 22** |
| all, with every check of a flow removed, which is wrong | 51 to 54 | | | |

Live, at 600,000 flows a second and a load of about 80, three runs took 860 to 1,030 ns before, 750 to 930 with the listener's sleep alone, and 470 to 560 with everything. The lab's sender is bursty, so the sleep gains less there than in the first table.

**The same datagrams give the same answers.** 800 seeded routers that had not been used while the code was written sent 200 s each of IPFIX, NetFlow v5 and v9 or sFlow. They had random templates, kinds of stamps, options, settings, silences, losses and damaged bytes.
The old and the new collector gave the same 29.6 million records in the same order, and the same bounds, verdicts, reasons and counters for 7,412 complete and 20,316 incomplete epochs. 37 kinds of counter rose. The generator was not kept.
It had no packet sections, no probes' templates and no full buffer, which the unit tests cover. A record's size in the buffer differs by a byte or two, so a buffer fills at a slightly different record.

## What stands in the way

**The aim is missed.** IPFIX went from 0.4 to 0.8 times nfcapd's speed, and sFlow from about 0.9 to 1.4 times sfcapd's.

- **Checks for a whole set were not built.** With every check removed, the live runs above still took 340 to 410 ns, against 470 to 560. A second path for ordinary sets could gain only part of that quarter, and would state every condition twice.
- **The rest is the socket, the buffer and the counting.** A collector that must wait for late flows writes each record once and reads it once, before any query sees it.
- **A single switch's JVM options** cost a further 10 to 40%. Neither a deeper limit on inlining nor compiling each stage by itself won that back beyond the runs' spread.
- **A cold switch drops datagrams** at these rates, until the path is compiled. Sequence numbers show the gaps.
- **`traffic` grew by 400 lines,** where it was meant to shrink. The per-template state and the buffer's layout took most of them.
