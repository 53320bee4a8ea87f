# Results before the report path and the packet path were redesigned

Highwater admits 487 to 497 of the 500 [standard queries](../../docs/reference/workloads.md) for 4,000 switches, and answers them in about half a second in calm traffic. No answer that was checked was wrong.
A storm at full size is answered within the 3 s deadline through one failure, unless the machines are short of processor time. **Two failures at once in a storm miss it, and the targets for a full link are missed by far.**
The storms at full size ran before there was [a last resort](../../docs/protocol.md), and have not been repeated.

All traffic was generated, and all waits and packet rates are for replayed traffic unless they say *live*. A figure is from one run unless it says otherwise.
A commit marked * is the one that recorded the figure, which was measured shortly before it. [The method](../../docs/reference/bench.md) has the hardware, the definitions and the commands, and
[the records of runs](../runs/README.md) have every run, with those that failed.

## 4,000 switches on one machine (`wide`)

16 million flow records a second, and three coordinators. These are [three runs of 14 epochs](../runs/kestrel-with-shards.md#calm-wide-against-3041888) at `cc373ca`, so a p99 is nearly the slowest epoch.
Their host was busy, which slowed the earlier relay design as much.

| what | target | measured | the relay, `3041888`, in turn with it |
| --- | --- | --- | --- |
| queries admitted | 500 | **495 or 496**, and [487 on another seed](../runs/distinct-counts-at-full-size.md) | 484 to 497 |
| answers `ok` | 99.9% | 100% | 100% |
| traffic contributing | 99.9% | **99.6%** in one run, and 100% in two | 98.2 to 100% |
| wait: median | | 296, 365 and 498 ms | 457, 603 and 655 ms |
| wait: p99 | 300 ms | **1.9 to 2.2 s** | 1.9 to 2.6 s |
| longest wait in the first two epochs under load | 1.5 s | 1.2 to **2.7 s** | 2.7 to 3.0 s |
| coordinator CPU; bytes from all switches, an epoch | | 24 s; 198 MB | 24 to 31 s; 170 to 198 MB |
| p99 to admit or refuse a query, with 500 at once | 200 ms | 190 to **386 ms** | 405 to 437 ms |

[Three later runs](../runs/cost-of-the-last-fixes.md), at `2554c29e` on an otherwise idle VM, admitted 495 to 497 queries. The median wait was 258 to 287 ms, and the longest 353 ms. **Submitting the 500 queries took 21 to 22 s,** where `71beb445` took 3 to 4 s.

## 4,000 switches on 46 machines (`kestrel`)

200 million flow records a second, and 600 million in the storm. Five coordinators of 8 cores. These are [four runs](../runs/kestrel-with-shards.md) at `f167ded` and `3117cee`.
One was in two sites 40 ms apart. In another, the hosts gave up to a fifth of the coordinators' time to other guests, and it has the last column.

| what | target | three runs | on busy hosts |
| --- | --- | --- | --- |
| queries admitted | 500 | **496 or 497** | **497** |
| an epoch's last answer, calm, in one site | 0.6 s | 0.34 to **0.63 s** | 0.60 to **0.74 s** |
| the same in the first epochs of the mix | 1.5 s | 0.8 to 1.1 s | 1.3 s |
| the same with the leader killed | 2 s | 1.2 s, and 1.6 in two sites | 1.5 s |
| a storm's first epoch | 2.5 s | 1.7 to 2.47 s | **3.6 s** |
| its later epochs | 2.5 s | 1.1 to 2.1 s, and **2.56** once in two sites | 1.8 to **2.7 s** |
| a storm with one coordinator failing | 3 s | up to 1.9 s, and 2.4 in two sites | up to **3.2 s** |
| a storm with two killed | 3 s | **3.4 and 3.7 s** | 2.8 s |
| fewest switches in a storm's answer, with at most one fault | 99% | 99.7%, with **98.9%** of the traffic | 100.0% |
| answers `ok` in a storm's worst epoch | 95% | 97.2 to 99.0% | 97.8% |
| p99 to admit or refuse a query | 200 ms | 121 to **205 ms** | **286 ms** |
| coordinator CPU; bytes from all switches, in a calm epoch | | 29 to 51 s; 570 MB | 42 to 53 s |
| answers counted exactly; checked for form and planted keys | | 0; 66,245 | 0; 20,706 |

| other sizes, one run each | target | measured |
| --- | --- | --- |
| three coordinators | carry `kestrel` | 496 admitted, and 0.7 to 0.9 s when calm. **3.2 s in a storm's first epoch, and 4.4 s with a failure in the storm** |
| a merge on six coordinators against three | 1.7 times as fast | **1.46** |
| 20,000 switches, 2,000 queries, six coordinators of which three vote | all on time | all admitted and `ok`; 1.7 s at the median, and **3.7 s in one epoch of 60** |
| the same with five voters | | **collapsed** |

## A full link

`dense` replays 12 million packets a second, about 100 Gbps, at each of [six switches with four cores each](../packet-path.md#six-switches-with-coarse-sampling).

| what | target | measured | commit |
| --- | --- | --- | --- |
| queries admitted | 240 | **120 to 163**, all `ok`, and read within 84 ms | `3614e15b` |
| 140 to 149 queries on a VM whose host withheld its cores | `ok` | **no switch kept up,** in three runs of three | `a11aea2b` |
| "over 2,000 destinations" at ε = 0.25, with 143 to 147 queries beside it | `ok` | [`ok` in 18 of 18 epochs](../runs/distinct-counts-at-full-size.md), as was every other answer | `6b7ab32a` |
| packets a second on one core, with 500 queries | 12 million | **[4.7 to 6.8 million](../packet-path.md#a-fourth-round-on-one-core)**, and 2.8 to 4.1 on a busy host | `a11aea2b` |
| a switch process's resident memory | 96 MB | 84 MB on `kestrel`, and **98** on a full link | `a11aea2b` |
| the same, when overloaded | 96 MB | **104 MB** | `a23204d`* |

## Live input

| what | measured | commit |
| --- | --- | --- |
| [wait on 8 switches](../live-exports.md#long-flows), replayed: median, longest | 55, 85 ms | `dc73c54`* |
| live, from the four that read a pipe | 43, 66 ms | `dc73c54`* |
| live, until the revision with the four on IPFIX with 10 s timeouts | 18.5, 18.6 s | `dc73c54`* |
| [ε of "over 10 Gbps"](../sampled-input.md#checked) from sFlow at 1 in 1,024 | 0.11 to 0.12 | `dc73c54`* |
| [from an attack's start in flow exports to its BGP route](../alerts.md#following-revisions) | 21 to 25 s | `89a8db6`* |

## Under faults

[The guarantees](../../docs/guarantees.md) have the last fault campaign, promise by promise. [An hour's soak](../runs/soak.md) on 400 switches kept memory, disk and wait flat (`977a05e`). [One with faults](../runs/soak.md#with-faults), on 91 switches, kept memory, disk and upstream bytes flat (`f3a83809`).

## Against packet sampling

Most operators answer such questions by sampling packets into a collector. [On the same traffic](../runs/against-packet-sampling.md), with 200 switches (`233af12`*):

| query | keys that had to be listed | Highwater: missed, false | pmacct: missed, false |
| --- | ---: | ---: | ---: |
| /24s above 1% of bytes | 98 | 0, 0 | 0, 0 |
| /24s above 0.025% of bytes | 4,212 | 0, 0 | 9, 6 |
| hosts above 1% of NTP replies | 61 | 0, 0 | 5, 40 |
| hosts above 1% of what one customer receives | 165 | 0, 0 | 22, 72 |
| sources with over 2,000 destinations | 144 | 0, 0 | 38, 1 |

For large shares of all traffic, sampling is already right, is simpler, and can answer questions afterwards. Highwater earns its place on small filters, low thresholds and distinct counts.
On 4,000 switches, for the 126 sums that sampling can answer with the same guarantee, it sent 0.65 of sampling's bytes (`74932ab`). The goal is a fifth.

## What breaks first

1. **A busy switch's uplink and counters.** At twice the traffic, the whole mix does not fit them, mostly because of distinct counts. The last few queries are refused.
2. **The coordinators' processors, at a failover in a storm.** The survivors must decode the lost coordinators' reports, take over their switches and merge, all at once.
3. **The coordinators' links,** with 20,000 switches. Admission now counts them, and [a full link is paced](../../docs/protocol.md), which costs contributors ([K-3](../bugs/K-3-full-links-stop-answers.md)). The run of that size has not been repeated.
4. **A switch's processor and counters,** on a full link.
