# Results after the report path was rewritten

These were the current results at `7de225f`. [The results page](../../docs/performance.md) has the present ones.

On `wide`, Highwater answers 487 to 497 of the [standard mix](../../docs/reference/workloads.md)'s 500 queries for 4,000 switches, with a p99 wait of 323 to 819 ms. **In calm traffic that is slower than `3041888`,** the code before
the report path was rewritten, which took 277 to 494 ms beside it. A full link now carries 110 to 131 queries, twice as many as then.
No answer that was checked was wrong in any run here. **Most targets are missed, and on full links some answers are degraded inside their envelope.**

All traffic was generated. Nothing here replays 4,000 full links. *One machine* is a 32-core AMD EPYC VM. *Many machines* are 8-core AMD EPYC VMs with
32 GB, on an overlay network whose tunnels use the same cores. All share their hosts, and differ in speed by up to a factor of 2. A figure is from one run unless
said otherwise.

More: [`kestrel`](kestrel.md), [the scenarios](scenarios.md), [how cost grows](growth.md),
[the soak](soak.md), [against the baseline](against-the-baseline.md), and [against pmacct and sampling](against-packet-sampling.md).
The scenarios, the soak and the comparison with the baseline are of `3041888` or earlier, and were not run again.

## Against the targets

A figure marked *old* is of `3041888` or shortly before, and has not been measured since.

| what | target | measured | |
| --- | --- | --- | --- |
| the mix admitted and `ok`, `wide` | 500, 99.9% | 487 to 497, 100% | **missed** |
| the same, `kestrel` | 500, 99.9% | 494 on five coordinators; 100% when calm | **missed** |
| p99 wait, calm `wide` | 300 ms | 323, 676 and 819 ms, over 14 epochs each; 676 ms in a run of 120 at `f380347` | **missed** |
| p99 wait, calm `kestrel` in one site | 600 ms | an epoch's last answer was read after 0.85 to 1.13 s, over 13 epochs | **missed** |
| longest wait from the first epoch of traffic or of a new process | 1.5 s | 1.2 to 2.1 s in `wide`'s first full epoch, and once 2.6 s; 1.8 and 3.2 s on [small fleets that began idle](../switch-process.md#measurements) | **missed** |
| longest wait through one failure, calm `kestrel` | 2 s | 1.98 s on five coordinators, and 2.2 on three; one kill each | met on five, barely |
| longest wait in a storm on `kestrel`; with one failure too | 2.5 s; 3 s | 2.6 to 3.6 s in its first epoch, then mostly under 2.4; 2.9 s in one site, and 4.7 in two | **missed** |
| fewest healthy switches in a storm's answer, `kestrel` | 99% | 99.7% with at most one fault, but 98.5% of the traffic in one first epoch | met for switches |
| wrong answers, lost queries, double counts | 0 | 0, here and in [the last fault campaign](../../docs/guarantees.md), whose longest wait was 2.6 s | met |
| queries of the mix on a full link (`dense`) | 240, on 4 cores | 110 to 131 | **missed** |
| one switch core, with the mix | 12 million packets/s | 4.9 million | **missed** |
| "over 2,000 destinations" on `dense` | epsilon 0.25 | admitted, but `ok` in only 8 of 18 epochs beside the mix, and at worst 0.42. Without the mix, it is `ok` at 0.3 or 0.4 on six links, and [at 0.25 on one](../distinct-counts.md#cheaper-distinct-counts) | **missed** |
| coordinators for `kestrel` | 3 of 8 cores | 5. Three admit only 129 queries | **missed** |
| envelopes below the traffic of the epoch before | 2% | [0.4% on `wide`, and 0.7 to 1.5% on 60 switches](../admission-cost-model.md#envelopes), in virtual time; up to 4.4% in [the fault campaign](../../docs/guarantees.md) | **missed** under faults and storms |
| upstream bytes against tuned sampling | 0.65 | *old:* 0.65 on 4,000 switches. `wide` now sends about 13% more for the whole mix | not shown again |
| a switch process's resident memory | 96 MB | at most 94 MB (90 MiB) on `dense`, read once an epoch; [up to 104 MB](../packet-path.md#the-design) when overloaded. *Old:* 114 at the peak, on 4,000 | not shown at full size |
| p99 to acknowledge or refuse | 200 ms | 233 to 328 ms on `wide` with the opening burst of 500, and 85 to 127 during churn; 165 to 188 on `dense` | **missed** in the burst |

A wait counts only the answers of admitted queries. So none of the waits is quite *at full capacity*, which is what the target asks.
Answers from routers' exports have their own figures: flow records are [in a revision 18.5 s after the close](../live-exports.md#long-flows), and at 1 packet in 1,024
"over 10 Gbit/s" [achieves an epsilon of 0.12](../sampled-input.md#checked).

## Calm `wide`, before and after the rewrite

```
./highwater lab bench --epochs 14 --warm-up 8 --oracle-seconds 5
```

The two versions ran alternately on one otherwise idle machine, on new seeds, with churn. Each run replayed 16 million flow records a second through 4,000 switches and 3 coordinators.
In the measured epochs every answer was `ok` and had every switch. None was wrong or missing. With 14 epochs, the p99 is nearly the slowest epoch.

| code | seed | admitted | wait: p50, p99, max, ms | coordinator CPU an epoch, s | upstream an epoch, MB | the first full epoch: longest wait, and its traffic | waited for the host, s |
| --- | ---: | ---: | --- | ---: | ---: | --- | ---: |
| `3041888` | 601616 | 496 | 262, 358, 446 | 21.1 | 173 | 1.4 s, 14% | 55 |
| `cfa7761` | 167311 | 487 | 614, 819, 887 | 24.7 | 198 | 2.1 s, 100% | 31 |
| `3041888` | 191739 | 480 | 246, 494, 501 | 22.5 | 177 | 1.7 s, 22% | 7 |
| `cfa7761` | 917951 | 489 | 529, 676, 684 | 24.2 | 197 | 1.9 s, 100% | 18 |
| `3041888` | 237387 | 496 | 212, 277, 297 | 18.5 | 173 | 1.8 s, 37% | 7 |
| `cfa7761` | 168235 | 497 | 247, 323, 337 | 20.4 | 183 | 1.2 s, 100% | 4 |

- **The median wait has about doubled,** from 246 to 529 ms, and coordinators use 15% more CPU. The two slow runs also had the busier uplinks and the busier host, and three runs cannot tell those causes apart.
- **The start is much better.** At `3041888` the first 4 to 7 epochs lacked some of the traffic, and the very first, with a tenth of the queries, took 2.3 to 3.8 s. Now every epoch has all of it.
- Four earlier runs of the new path, at `f380347` and `01a326c`, had medians of 274 to 415 ms, and a p99 of 445 to 964. Their first full epoch took up to 2.6 s.
- `c38301e` changed how counts are merged after these runs. `wide` was not run again.

## Full links

Six `dense` switches keep up on one machine with 110 to 131 queries each, where `3041888` took 56 to 58. Every switch was in every first answer, and after the warm-up the slowest was read after 1.3 s.
**But with "over 2,000 destinations" at 0.25 among them, about 2% of answers are degraded in calm traffic,** and those include sums inside their envelope. They say so, and none was wrong.
[The journal](../packet-path.md#with-the-stricter-admission) has every run and the commands.

## The two main runs

These are the longest runs, and are from before the report path was rewritten.

| | `wide` | `kestrel` |
| --- | --- | --- |
| commit | `85db665` | `882aa20` |
| replayed | 16 million flow records a second | 200 million |
| switches | 3,960 in 4 processes; 40 more dead | 4,000 in 20 processes, a VM each |
| coordinators | 3, on the same machine as the switches and clients | 5, in two sites 40 ms apart |
| epochs, after warm-up | 300 | 38 |
| admitted at first; arrivals admitted | 497 of 500; 1,566 of 1,580 | 467 of 500; 216 of 282 |
| answers `ok` | 100% of 147,549 | 100% of 15,381 |
| contributing: switches, traffic, the busiest | 100% | 100% |
| wait: p50, p99, max | 153, 249, 416 ms | 324, 735, 986 ms |
| coordinator CPU an epoch | 16.0 s | 39 s |
| upstream an epoch | 184 MB; 388 kB from the busiest switch | 503 MB |
| the most in any second at one switch | 234,288 bytes | 234,661 bytes |
| checked for form and planted keys; whole | 155,007; 500 | 32,514; 20, with the storm that followed |

```
./highwater lab bench --epochs 300 --warm-up 14 --dead-share 0.01 --oracle-seconds 25
```

Both are at the default headroom of 2. On `wide`, two of the machine's cores also ran tests for the first half. The first whole epoch after admission, which is in the warm-up, took 2,019 ms and had
72% of the traffic, as the switches' JVMs were cold. The same command gave 486 and 1,778 ms at `26e776e`: see [what changed at the close](../early-flush.md#the-close-less-to-do-in-the-first-quarter-of-a-second). Part of that gain is the lab's own,
in how it deals 1,000 switches to a process's threads, and this machine was faster on the day: short runs on a like VM have medians of 190 to 250 ms.

The only run of `kestrel` with 300 epochs and a process for each switch is [of older code](kestrel.md#older-code-a-process-for-each-switch), and had a p99 of 1,878 ms.

## What breaks first

1. **A busy switch's uplink.** At twice the traffic [the whole mix reserves](../admission-cost-model.md#how-many-fit) about 1,290 kB an epoch on `wide` and 1,200 on `kestrel`, mostly for distinct counts. It has 1,000.
   In a tripled storm on `wide`, [429 of 489 answers are `ok`](../overload-at-the-switch.md#why-the-first-epoch-stays-wasteful) in the first epoch, in virtual time.
2. **The merge, in a storm.** It takes 0.8 to 1.4 s on five coordinators of 8 virtual cores, and longer on fewer. After a late cutoff, [that misses the deadline](kestrel.md#a-storm-with-faults).
3. **A switch's core,** mostly in the table of sums. See [the packet path](../packet-path.md). At `74932ab`, on one machine, that also left half of `wide`'s traffic out of a storm's first answers.

## One core

![Packets a second against the number of queries](packet-rate.svg)

Millions of packets a second on a machine shared with other work, the median of three alternating runs:

| queries | `bc1538f` | `949d0b0` |
| ---: | ---: | ---: |
| 1 | 43.6 | 43.8 |
| 50 | 12.2 | 11.9 |
| 500 | 4.16 | 7.87 |
| 2,000 | 1.00 | 1.27 |

On an idle but slower VM, 500 queries went from 2.82 at `748c5cc` to 4.94 at `74932ab`. With a switch's own compiler options, which save memory, 500 queries read 6.2. Nothing is allocated for a packet; an epoch allocates 1.2 MB with 500 queries.
[The journal](../packet-path.md) has earlier commits. The present code [reads 4.9 with those options](../packet-path.md#one-core), where the same page has full links on four cores.

```
java -cp 'cli/target/lib/*' org.openjdk.jmh.Main PacketPath -wi 5 -i 3 -prof gc
java -cp 'cli/target/lib/*' org.openjdk.jmh.Main MergeBench
```

## Against the baseline

This was not measured again. On `wide`, three runs each, `74932ab` admits 483 queries at the median where [the baseline](baseline.md) admits 154. Its median wait is 253 ms against 460, and its coordinators take
20.4 s of CPU an epoch against 15.6. **Those runs do not show that it is faster,** as the host was busy and each version had one very bad run. [The whole table](against-the-baseline.md) has them all.
