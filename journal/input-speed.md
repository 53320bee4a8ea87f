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

## A full link

**Live capture has been seen to carry 360,000 packets a second, which is 3% of a full link.** The sender was the limit. By its cost, one core would carry 2 to 3 million with one query, without the kernel's work of filling the ring.
Twelve million would take four to six cores for reading and parsing, each on a ring of its own, and more for the kernel. Today one thread at a time reads all rings, so a full link cannot be captured.
