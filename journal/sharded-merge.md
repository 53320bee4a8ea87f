# A merge in shards: partition by key while decoding

**Outcome.** A large measurement's rows are partitioned by key as they are decoded, and each partition is sketched, pruned and counted on its own. On `kestrel` a calm merge fell from about 500 ms to about 260,
and a storm's from about 900 to about 450. The processor time for a report fell by only a seventh: the gain is that no step is left to one thread.

This follows [store, then ask](store-then-ask.md), whose messages it keeps. [The runs](runs/kestrel-with-shards.md) have the machines and the commands. Each figure is from one run unless it says otherwise.

## The problem

Calm answers on `kestrel` took 0.85 to 1.13 s, against a target of 0.6, and a storm's first epoch missed the deadline. Each assembler logs when its steps end (`org.highwater.aggregation` at `debug`),
and async-profiler sampled one coordinator. With seed 90417 and no fault, at `7de225f`:

| ms | calm | storm |
| --- | ---: | ---: |
| from the close until the last switch was whole | 240 to 490 | 900 to 1,160; 1,771 in the first epoch |
| the merge | 455 to 570 | 810 to 1,060 |
| of that, for the largest group: declare, sketch, prune, count, answer, commit | | 40, 436, 21, 242, 65, 25 |
| processor time of one coordinator's merge | 800 | 1,165 |

So eight workers were busy for less than a third of the merge. "Over 2,000 destinations" is nearly half of all reports. Its slices each filled a sketch of 4 million buckets and added that to a shared one under a lock.
All five coordinators' sketches then went to one assembler, and every step waited for the whole of the one before.

## The options

| option | what we found | |
| --- | --- | --- |
| Partition by key while decoding | below | **chosen** |
| Partition at the close | Only reasoned about: one more pass over all rows, in the time that answers wait for | |
| Send the last epoch's candidates with the first round | It saves the sketch's round only for a group with no new candidate. In two successive epochs of `growth` on 3,300 switches, 1,081 of the 1,878 answers that listed anything had a key that the last one lacked. Every group has dozens of answers, so each would still need both rounds | not built |
| Fill the sketch as frames arrive | Only reasoned about: its size and the sampling level are not known until the close | |
| Choose the number of partitions from the last epoch's size | Only reasoned about: a restarted coordinator, or a new query, would have one partition just when it matters | |

A batch of rows gives each measurement a number of partitions in proportion to its part of that batch, and a merge does the same for its part of the epoch. Partitions are named by the top bits of a hash, so
they nest, and the two need not agree: a scan filters a batch that has too few. Nothing has to be known in advance. The hash's seed comes from the epoch's secret, and a merge fails if participants differ in it.

A partition's sketch now fits a core's cache, and needs no lock. It goes to the partition's own reducer, so the pruning is spread too. A scan counts and combines in one task, where there were two with a copy between them.

| `kestrel`, five coordinators, merge in ms | before | after (`8c7aeb9`) |
| --- | ---: | ---: |
| calm | 455 to 570 | 235 to 410, and 540 once |
| the storm's first six epochs | 810 to 1,060 | 385 to 600 |

On one 8-core AMD EPYC VM, with all five participants in one process and 134 million reports, nine alternating timings gave 491 to 699 ms before and 447 to 554 after: 28 to 39 against 25 to 32 core-ns a report.
On one thread (`MergeBenchmark -p profile=kestrel`) it was 39 and 43 million reports a second before, and 41 after.

**A wrong guess.** The first timings, on four cores of a machine at a load of 24, showed 50 ns falling to 23, and we nearly halved the budget's constant. Other work had taken the shared cache, which only the old sketch needed. `TimeBudget` keeps its 22 ns.

## The last switches

With a faster merge, most of the calm wait was for the last seal. We logged each seal's arrival with the bytes that its switch had sent before and after the close. 99% of the switches were whole after 80 ms.
The last few, at 300 to 500 ms, had each sent about 200 kB in the second before the close, so their pacers held back the 50 to 80 kB that followed. They were the busiest switches, which are meant to make
[their early flush](early-flush.md) first. But that rule looked at the bytes sent so far in the epoch, which most of them had not yet reached. It now looks at the last epoch too, and the last switch is whole after 90 to 230 ms.

We had suspected the lab, in which a hundred switches share eight cores. That was wrong.

## 20,000 switches

`growth` collapsed before, with the coordinators at 97 to 100% of their processors. A profile showed where one coordinator's time went, in core-seconds an epoch:

| thread | before | after | what changed |
| --- | ---: | ---: | --- |
| decoding and merging | 4.7 to 5.9 | 2.3 to 2.6 | Near a close each arriving frame had become a batch of its own, and every batch costs each of 2,000 scans a few cache misses. Frames now wait for a full batch, or for 40 ms |
| admission | 2.3 to 3.9 | 0.2 to 1.6 | It prices [groups of like switches](admission-cost-model.md) |
| `reports` | 2.3 to 2.8 | 1.6 to 1.8 | It looked at all 10,000 sessions every 20 ms, and now only at those that are due |
| the switches' sockets | 1.9 to 3.9 | 1.8 to 2.2 | fewer resends, since the view is steady |

When the benchmark then cancelled its 2,000 queries at once, the view flapped and two epochs had no switch in their first answers. Every one of a switch's three coordinators was sending it the same changes of the plan.
That is the likely cause, from reading the code and not from a profile. Standbys now leave changes to the home while every coordinator is in the view.

That was not enough. Six coordinators of which three vote carry `growth`, with one late epoch in 60. [With five voters it collapsed again](runs/kestrel-with-shards.md#growth-20000-switches-and-2000-queries).

## Three coordinators

`kestrel` on three coordinators admitted only 129 queries. The limit that bound was not the deadline's but the steady rate, which still had the relay's cost of 270 ns a report.
Between a calm and a storm epoch, five coordinators' processor time rises by about 12 s for about 120 million more reports, so a report now costs 100 ns in all. On `growth`, what is left after reports and admission is 3 ms
for each switch, which the budget had put at 1.4. With those two figures, three coordinators admit as much of the mix as five.
They carry it in calm traffic, but miss the deadline in a storm with a failure.

## What did not pay

| tried | result | |
| --- | --- | --- |
| Reading ahead in the rows, to overlap cache misses | 26 to 33 ns a report before and 23 to 29 after, on a loaded machine: within the noise | dropped |
| Loops of their own for one-word rows | 27 to 35 ns before and 27 to 34 after | dropped |
| A reducer reads only the coupons of keys that can reach the cutoff | No measurable time, but it ended its arrays of several megabytes | kept |
| A switch replaces a lost standby only after the deadline | [No gain](runs/kestrel-with-shards.md#two-of-five-killed) with two coordinators killed, in one run | dropped |
| Decoding packs of pairs straight into rows, and not by way of blocks | 106 to 119 ns for decoding and merging before, 101 to 108 after. We had expected a fifth of the decoding; most of it is reading the pack's bits | kept, since it removed a format and three classes |

## What is left

A merge's remaining time is spread evenly: two passes over the rows, sorting coupons twice, and about 50 MB between the coordinators. A coordinator's first merge after a restart is slow, at up to 1.1 s with three coordinators,
although it has warmed up on synthetic frames.

Admission should count the bytes and copies that cross the coordinators' links, which is what `growth` runs out of. A failover in a storm needs processor time that two or three survivors do not have.
