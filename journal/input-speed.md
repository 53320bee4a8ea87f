# What each input costs

## With the mix

`InputBenchmark --workload carrier,seed=4242`, with the 491 queries that admission takes for a full link. Single runs, on two cores shared with the sender.

| input | records a second | ns a record |
| --- | ---: | ---: |
| IPFIX file, with `routers.options` | 1,210,000 | 320 |
| pcap file | 850,000 | 540 |
| `capture://` | 300,000 | 810 |
| IPFIX over UDP | 240,000 | 1,600 |
| sFlow | 185,000 | 5,610 |

A share's sampling threshold falls with the traffic, so a record costs more here than on a full link. sFlow is the worst, probably because a switch does not sample a router's samples again; that was not profiled. Admission would not give a sampled router most of these queries.

## Beside pmacct and FastNetMon

`InputBenchmark --workload dense,switches=2,seed=4242`, with `--rival` or with `--only 'SELECT dst_ip HAVING SUM(packets) > 10000 WITHIN 20%'`. All three then count packets by destination, which is what the others do.
The figures are nanoseconds of processor time for a record, from the last epoch of single runs at different times, on two cores shared with the sender, at a load of 25 to 35. Repeats differed by up to a quarter.

| input | records a second | Highwater | with `routers.options` | pmacct | FastNetMon 1.2.4 |
| --- | ---: | ---: | ---: | ---: | ---: |
| sFlow, seven headers a datagram | 240,000 | 1,320 | 1,090 | 2,110 | 1,130 |
| IPFIX | 240,000 | 940 | 560 | 1,420 | 840 |
| a veth pair | 260,000 to 360,000 | 500 | 330 | 1,900 | 510 |

**The aim of twice their speed is missed.** Highwater is 1.5 to 3.8 times as fast as pmacct, and about level with FastNetMon.
Both rivals captured through libpcap; FastNetMon's own capture may be faster, but maps 8 GB for a card here. Highwater's figures leave out its compiler's and collector's threads, and pmacct's its writers. Up to 4% of a run's datagrams were dropped, Highwater's while it was cold.

## What was tried

- **The JVM's options matter most.** A single switch's limit inlining, to save memory. Without those limits sFlow took 1,130 and IPFIX 720. Nothing was changed: one router's 1,000 samples a second take 0.1% of a core either way, and a list of `routers` already gets the faster options.
- **Letting datagrams gather for 1 ms** gave 970 and 1,220 against 1,160 and 1,100, so it was dropped. The lab's senders are bursty, which may hide a gain.
- System calls are 29% of an sFlow listener's thread. The rest is flat: no method has over 4%. `recvmmsg` is untried.

So the listeners are still the worst gap.

## Beside nfdump

The same benchmark with `--load 0.02` and `--rival NFDUMP`, which only stores the records. Each figure is the range of the last three epochs of one run, in nanoseconds a record. The runs followed each other on three cores, shared with the sender and a simulation, at a load of about 50.

| input, 240,000 records a second over loopback | Highwater | nfdump 1.7.1 | of ours, the collector alone, replayed from memory |
| --- | ---: | ---: | ---: |
| sFlow | 1,050 to 1,240 | 880 to 940 | 445 to 466 |
| IPFIX | 1,070 to 1,160 | 330 to 360 | 607 to 644 |

An earlier pair with IPFIX, on busier cores, gave 200 to 580 for nfdump, and Highwater lost half of the datagrams.

**The aim of twice nfdump's speed is missed, and nothing was changed.** It allows 450 ns for a sample and 170 for a flow, with the socket and the counting. The collector alone takes that much, and over three times as much.

- **The profile is flat.** Of a flow's time in the collector, 30% goes to the checks of `FlowIntake`, 25% to its stamps' resolution and its description, 9% to its sampling rate, 9% to reading its fields and 9% to the buffer. Of a sample's, 16% is the frame's parsing, 18% the buffer and 15% its direction.
- **Primitive maps and remembered look-ups** for ports, samplers and templates gave 11% for flows and 13% for samples. Replaying 1.9 million records gave the same records, counters and losses as before. That is within the spread of these runs, and was not kept.
- **The compiler is not the cause.** Keeping five large methods from being inlined gave 4% more.

What stands in the way is that each record passes some forty checks alone, as a batch of one. Most of them depend only on the template or the datagram. Deciding those once for a set, and checking the set's least and greatest times and counts, is what to try next.
For sFlow the socket and the counting take as long again as the collector, so `recvmmsg` would be needed too.

## A full link

**Live capture has been seen to carry 360,000 packets a second, which is 3% of a full link.** The sender was the limit. By its cost, one core would carry 2 to 3 million with one query, without the kernel's work of filling the ring.
Twelve million would take four to six cores for reading and parsing, each on a ring of its own, and more for the kernel. Today one thread at a time reads all rings, so a full link cannot be captured.

[intake-path.md](intake-path.md) has the next attempt at the listeners.
