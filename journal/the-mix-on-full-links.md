# The standard mix on full links

**Outcome.** `carrier` and `full` meet their targets: 488 and 493 of 500, recorded, all `ok`. `dense` carries about 423 of the 460. `wide` and `kestrel` [do not reach 500](the-last-four-queries.md).

Unless a line says otherwise, counts of queries are admission's, on real meters' statistics: `carrier` at seed 1 after two epochs, and six links of `dense` at seed 3 after nine.
Real use is one link's meter in virtual time, at 1.25 times the traffic, in the plan's first epoch. Those seeds were tuned on, and each figure is one run.

## Why a recording admitted 295, and the model 460

The guess was that two epochs gave too few samples. That was wrong. A link counted as one of single packets only if it had no more packets than records, and every benchmark plants one marker that is a train.
Adding one packet to each link's statistics took the model from 460 to 291. Admission and the switch now share one test, `TrafficStats.areSinglePackets`.

## Envelopes were mostly allowances

| change, each after the last | gain |
| --- | --- |
| A fast link's sampled packets get 4 standard errors, not the 10 and the floor of 60% that heavy-tailed flow records need | with 3, service sums, each priced alone: 34,700 counters to 23,100 on `carrier`, and 22,400 to 17,600 on `dense`. `carrier`: 461 queries to 492 |
| A small fleet's fast links sample 1,024 address pairs, without their addresses | most filtered counts use 65 to 80% of their envelopes, where they used 20 to 45%. At best it is 80% |
| Hits that scatter by under 1.5 standard errors are taken to be even | `kestrel`: 487 to 493 |

A sample of flows cannot say how many pairs they have: a TCP session has five or more flows a pair, and ICMP one. Dividing all by two had put ICMP's envelope *below* its traffic at a headroom of 1.25, which only the allowance for error hid.

The smaller allowance was first given to shares of the matching traffic too. Then 16 of the 420 sums' envelopes on `dense` were below the next epoch's traffic, 14 of them customers' that had gained a large flow. Those shares cost little more with a wide envelope, so they keep the old one.
The other two were 1% too low, with 3 standard errors. On `carrier` no service's was. These truths were scaled up from 10 to 20 ms of each switch. The oracle did not finish one epoch of `dense` in 44 processor minutes.

On seed 91, which nothing was tuned on, none of the 420 sums' envelopes on `dense` was too low, for that epoch or the next. Nor was any of the 80 counts', at the one link that was counted exactly. The tightest was 92% used.

## Real counters

| change | gain | cost |
| --- | --- | --- |
| A fast link begins with buckets, where it first sampled keys for 1.6 s | `carrier`'s sums: 45,100 counters to 39,700, and 266 kB to 179 | none seen; `dense` is the same |
| The packer gives up to 3,072 counters to the sums | `dense`: 436 queries to 443 | 15 to 35% more bytes of pairs, only when it is short |
| The filter of withheld keys takes an eighth of the lossy filter, not a quarter | the example: 8,900 counters to 7,600; about 3 queries | 8% more bytes |
| Filters take what sums are using only as far as they have reserved it | not measured alone | |
| A fast link's pairs are expected to grow as the fourth root of the time | a first epoch is no longer packed as a surge: the example at 0.25 wanted 1,184 kB beside a full plan, and now 993 | |
| Only shares with an epsilon up to 0.1 sample coarsely in a large fleet | `carrier`: 460 queries to 489 | 40% of the processor time that coarse sampling saved on unfiltered sums |

**What failed.** Preferring buckets for the whole epoch changed nothing on `carrier`. On `full`, where the slack is a few samples, it took a link from 23,000 counters to 53,000.

**The model was too low.** With 452 queries `dense` fell off the cliff: it sent 997 kB in half a second, and degraded 18 to 77 sums. Sums needed 35,200 counters and had been priced at 32,500. Two constants were raised by 14%.
The 450 that are then admitted degraded nothing at the full headroom, with 654 kB, and neither did `carrier`'s 491, with 839 kB. The cliff is still there, about 1,000 counters away.

With the example at 0.25 and the rest of the link filled, that epoch sent 1,111 kB. Its price was then raised by about 5%, and it now sends 1,023 kB beside 313 other queries, with nothing degraded. Alone it sends 711 kB.

## Why not 460 on `dense`

Of 64,000 counters, sums take 35,000, the measurements' own state 6,700, samples 2,300, helper threads 2,000 and the smallest packer 1,000. The example comes second, and takes 7,600. The 9,000 that are left hold about 30 counts, and the next ten take 500 each.
Sampling coarsely from 8 million updates instead of 2 admits about 4 more, but takes a quarter more of the processor. A mix that is submitted on a switch's first statistics, before any sample of pairs, got 428.

## At full size

On a quiet 32-core AMD EPYC VM (family 25), at `44dd6709`, with new seeds, once each.

| `lab bench` | admitted | `ok` | |
| --- | ---: | ---: | --- |
| `spread --profile carrier --coordinators 5 --seed 730211 --recorded --oracle-seconds 0` | 488, beside the 3 watches | 100% | all three attacks listed in their first epoch, and no decoy; wait 250 ms, at worst 490; 18.9 s of CPU an epoch |
| `dense --switches 6 --seed 730211` | 451 | **0%** | the switches fell behind. They took 116 processor seconds an epoch, where `CpuCost` expected about 65 |

## 4,000 full links

One link's epoch takes about 4.5 processor seconds, over a third of it in the generator. So an epoch of `full` takes five processor hours, and the recorder's usual five epochs would take 50 minutes on 32 cores.
It now records one, after a preview in which every link sees half a second. Links that took turns on a few warm meters would be no cheaper, and the tuner would hear some customers a hundredfold and others not at all.

`lab bench --profile full --coordinators 5 --seed 730211 --recorded --oracle-seconds 0 --warm-up 4 --epochs 5` ran once, at `0cd6fe3f`, on the same kind of machine. The preview took 86 s, and the 240 billion packets 848 s.

| admitted | `ok` | switches | wait: median; slowest | CPU an epoch | upstream an epoch |
| ---: | ---: | ---: | --- | ---: | ---: |
| 493 | 100% of 2,465 | 100% | 420; 732 ms | 40.5 s | 1,114 MB |

The example is among the refused, since it would list 70,000 keys. Answers were compared with the recording and the planted keys, and not counted exactly.
A link sent 278 kB on average and 410 at most, with control messages and copies, where about 190 kB of reports were reserved. That was not traced. After so short a preview a link presumes a tenth of what it would, which may be why.

## What admission itself costs

Thread CPU times on a loaded machine. Routine refreshes now begin exactly 3 s after the close, where they could be a second late, and a fall in traffic waits for that moment. Only a rise is priced during a merge.

| | pricing every standing query | the same, scanning each filter once | a steady refresh | the slowest single query |
| --- | --- | --- | --- | --- |
| `kestrel`, 493 queries | 415 to 680 ms | 420 to 550 | 120 to 200 | 23 to 32 |
| `growth`, 1,989 | 1,230 to 1,560 ms | 850 to 1,210 | 280 to 380 | 70 |

In a cold JVM the slowest took up to 171 ms.

## `dense` again: the processor, and the cliff

**Strict sums crowded cheap ones out of the processor.** Sixteen customers' sums were refused at the end of the mix, most of which cost next to nothing. The table has admission's counts on four seeds, all tuned on.

| a query may take: times an even share; part kept for each to come | admitted | processor reserved |
| --- | --- | ---: |
| 20; 0.08%, as for the uplink | 391 to 403 | 97% |
| **7; 0.1%** | **406 to 427** | 91% |
| 4.5; 0.15%, as for the counters | 399 to 419 | 84% |
| 3; 0.15% | 386 to 411 | 82% |

**Six real switches then degraded about 1% of the answers,** in three runs of four at `419a993a` (425 to 437 queries, with `SHARING` at 2.4 and 2). That had been put down to the processor, wrongly.
In virtual time the same seed degraded nothing, because a virtual switch kept the 2,000 counters that a real one gives its helper threads. Without them, 3 of 30 links' epochs fell off the cliff.
A link mostly needs 53,000 to 56,000 counters, but about one epoch in six needs some 4,000 more. Why is not known.

A small fleet's fast sums are now charged 13% more. That seed then admits 423 for 426, and none of 36 links' epochs degraded anything, half of them at 1.2 times the traffic.

These prices, with `SHARING` at 2.4, then ran at `90edb9b8`, once each. No answer was wrong.

| `lab bench` | admitted | `ok` | |
| --- | ---: | ---: | --- |
| `dense --switches 6 --seed 283761`, a new seed | 423 | 100% | 333 ms at worst; switches took 92 of their 120 processor seconds; 55 answers were counted exactly |
| the same with seed 640221 | 422 | **0%** | the switches fell behind, and were only in revisions. The VM waited 314 s for its host's processors in that run of 103 s, against 33 in the other |
| `--profile carrier --coordinators 5 --seed 283761 --recorded` | 491 | 100% | 245 ms at worst; now without the helpers' counters; not counted exactly |

So `dense` has about a quarter of its processor time spare, and a busy host can probably take that. **The 460 are missed.**
