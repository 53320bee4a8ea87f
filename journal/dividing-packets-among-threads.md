# Dividing packets among threads

**Outcome.** Helpers read, classify and select whole batches, and the switch's thread counts them all. With 485 queries of `carrier`, one core measures 9.5 to 11.9 million packets a second, 2.5 to 2.7 times as many as before.
**Two cores measure 10 to 17 million, so the target of 33 is missed, and in no run did the backlog fit a capture's rings.** The machine was never idle.

## The problem

Threads used to divide the *sums*. Each read every packet and drew for it again, all stopped for each eviction pass, and four were only twice as fast as one ([the packet path](packet-path.md#counting-on-several-cores)).
That suited five to seven table updates a packet. A fast link now begins its epoch sampled, so about half of the time is work that every packet needs, and that needs no counter.

## Options

| design | result |
| --- | --- |
| divide the sums (`e8844c65`) | the old design, not timed again. A prototype with the new loops reached 30 to 33 million on four threads |
| **divide the packets for selecting, and count on one thread** | below. It deleted the partitions, their locks and a step of the proof |
| a set of counters for each thread | only reasoned. Each thread would have part of the error budget, and so need *more* counters than one alone, and a full link has none to spare |
| route updates to threads by their key's hash | not built. It is the next step, as it would divide counting within one budget |

## Measurements

`FullLinkBenchmark --workload carrier,seed=77 --force-all-but 15`, as [the guide](../docs/packet-path.md#measuring) gives it. Nothing was tuned on that seed. The 485 queries were installed by force, without the 15 most expensive distinct counts; admission takes fewer.
One epoch of 57 million packets is repeated from memory, which takes 8 ns of each packet's time. Old and new ran side by side on a shared Zen 5 VM, at a load of 18 to 35. The gain is that of [the loops](vector-loops.md), the token buckets and the presumed start together.
Answers were not merged or checked in these runs.

| | million packets a second | longest backlog | measurements degraded |
| --- | --- | --- | --- |
| `e8844c65`, the old path, on one thread | 3.7, 4.6, 4.4 | grows without end | 38 to 49 |
| one thread | 9.5, 11.7, 11.9 | 1,274, 182, 396 ms | 0 |
| two threads, three epochs of one run | 9.7, 16.3, 17.4 | 1,183, 289, 75 ms | 0 |
| two threads, the link's first epoch | 4.2 | 8.7 s | 104 |
| one thread on `dense`, with 460 forced, seed 1 | 2.8 | 16 s | 167 |

The rings hold 12 to 27 ms. With two threads, a profile had the counting thread spend 55 ns a packet on sums and about 20 on totals, statistics and pairs, while the helper idled for 19. Copying a batch between cores cost 10.
So counting sums is the bottleneck. A first epoch has no last one to presume from.

## What it costs a small fleet of full links

On `dense` each link has a sixth of the traffic, so its sampling thresholds are low, and table updates are most of the work. Three threads used to share those, and now one does them all.
Admission first charged 15 ns for each. Six real switches on an idle machine then admitted 223 queries and **fell behind for good.** So it charges 60, which is about twice what profiles show.

| ns charged | queries admitted | million packets a second, epochs 2 to 4 |
| ---: | ---: | --- |
| 15 | 269 | 5.2, 6.9, 6.9 |
| **60** | 152 | 15.4, 14.5, 11.8 |

That is `FullLinkBenchmark --workload dense,switches=6,seed=1 --threads 3`, at a load of 42. The counting thread, and not counters, is now what limits `dense`.
One real switch, alone in its fleet and with 54 queries, kept up with its full link in 100 MB, with every answer `ok`.

## Pauses that no rate shows

Timing the backlog found three. A live switch opened each epoch 60 ms late, read every 10 ms, and compiled a changed plan on its own thread, which took 40 to 120 ms.
A fast one now opens at once, reads every millisecond, and compiles ahead on another thread. The benchmark's plan does not change, so the last gain was not measured in it.

## Each input

`InputBenchmark --force-all-but 5 --input X --load L` runs a real source in real time. These are single runs, two or three at once on three cores, of each one's third epoch. The plan was made for a full link.

| input | records a second | ns a record in all | of that, the input, by a profile |
| --- | ---: | ---: | ---: |
| IPFIX file | 1,220,000 | 800 | 40 |
| pcap file | 850,000 | 1,040 | 75 |
| IPFIX over UDP | 172,000 | 2,470 | 1,230 |
| `capture://`, without the kernel's work of filling the ring | 67,000 | 5,410 | 1,140 |
| sFlow | 57,000 | 5,090 | 1,880 |

Counting costs about as much in a second at a tenth of the traffic, as sampling thresholds fall with it. So these rates do not scale up to a full link's.
The listeners are the worst gap, and **it is not closed.** Their profile is flat, but for a wake-up and a system call for each datagram. Caching a template's look-up gained about 2%, and was dropped.
Sleeping between reads would save the wake-ups, but a burst could then overflow a default socket buffer. `recvmmsg`, and checks made once for a set of records, are untried.
The sender, not the switch, limited the capture. pmacct and FastNetMon were not compared.
