# `kestrel` and `growth` with the merge in shards

Five coordinators admit 496 or 497 of the 500 queries. Calm answers take about half a second, and in a storm every single failure of the leader was answered within 2.9 s.
**Two coordinators killed at once in a storm missed the deadline in most runs, and so did two epochs on hosts that withheld a tenth to a fifth of the cores.** No answer that was checked was wrong, and no process ended by itself.

The machines and [the commands](kestrel.md#to-repeat-it) are those of [the earlier runs](kestrel.md): 8-core AMD EPYC VMs with 32 GB, five for coordinators and 40 for switches. The traffic was generated.
Their hosts are shared, so each run gives the *steal*: the mean part of their time that the coordinators' machines lost to other guests. Answers were checked for their form and for planted keys.
**None was counted exactly,** and nobody checked that the degraded ones were outside their envelopes.

## A storm of 30 epochs

Times are from an epoch's close until a client had read its last answer, in seconds. Each column is one run.

| | target | seed 90417 | seed 2494, two sites 40 ms apart | seed 90417 again | new seed 60613, no fault |
| --- | --- | ---: | ---: | ---: | ---: |
| code | | `f167ded` | `f167ded` | `3117cee` | `3117cee` |
| steal | | 0 to 4% | 3 to 5% | 6 to 20% | 0 to 12% |
| admitted; standing when the storm began | 500; 455 | **497**; 487 | **497**; 492 | **497**; 494 | **496**; 488 |
| the mix's first two epochs | 1.5 | 0.76 | 0.93 | 1.34 | 1.06 |
| calm | 0.6 in one site | 0.34 to 0.53 | 0.63 to 0.79 | 0.60 to **0.74** | 0.38 to **0.63** |
| calm, the leader killed | 2 | 1.20 | 1.64 | 1.46 | |
| the storm's first epoch | 2.5 | 1.70 | 2.47 | **3.58** | 2.44 |
| its other epochs with no fault in or just before them | 2.5 | 1.07 to 1.89 | 1.34 to **2.56** | 1.80 to **2.68** | 1.25 to 2.05 |
| the leader paused, in that epoch or the next | 3 | 1.59 | 2.24 | **3.19** | |
| the leader cut off | 3 | 1.71 | 2.37 | 2.87 | |
| the leader losing 5% of its packets | 3 | 1.94 | 2.31 | 2.58 | |
| the leader killed | 3 | 1.88 | 2.23 | 2.72 | |
| two of the five killed | 3 | **3.44** | **3.67** | 2.76 | |
| `ok` in the worst epoch | 95% | 97.7% | 97.2% | 97.8% | 99.0% |
| switches and traffic in the worst epoch with at most one fault | 99% | 100%, 100% | 99.7%, **98.9%** | 100.0%, 99.9% | 100%, 100% |
| arrivals admitted | the cheap ones | 219 of 231 | 198 of 206 | 197 of 203 | 212 of 225 |
| p99 to admit or refuse, ms | 200 | 121 | **203** | **286** | **205** |
| answers and revisions checked | | 22,641 | 22,090 | 20,706 | 21,514 |

A calm epoch took 29 to 53 s of the coordinators' CPU and 570 MB upstream, and a storm epoch 37 to 93 s and 900 MB. In the first run's storm the hosts measured at most 64% of CPU and 56% of memory on the coordinators'
machines, and 51% of CPU at the median of all. From inside, the median switches' machine was about 60% busy in the last two runs, and the busiest 77 to 86%, steal included.
Some arrivals that needed under 1% of a switch's counters were refused in each run, because one switch's were reserved in full.

Seed 60613 was run twice. The first time, at a steal of 16 to 30%, we stopped the benchmark during its exact count and so lost the clients' figures. By the coordinators' logs every switch was in every answer,
calm answers were committed after 0.7 to 1.1 s, and the storm's after 1.7 to 2.2 s, and **2.55 s** in its first epoch.

## Two of five killed

Two short runs of seed 90417 looked into this, at a steal of 2 to 12% with peaks of 49%. Their times are those of the last commit.

With a profiler on every coordinator, the answers took **3.7 s.** The survivors were out of processor time. Decoding the lost coordinators' switches went on until 2.6 s, because the workers got only two of the eight cores.
One core went to TLS handshakes, as every switch replaced its lost standbys at once, and more than one to the JIT compiler.

So we had a switch wait for the epoch's deadline before it replaces a standby (`7b9caef`). That run took **4.2 s,** and its storm's first epoch 2.8 s. One noisy run does not show that the rule does harm, but nothing showed that it helps, and we removed it.

## Three coordinators, and six

Seed 31877 at `3117cee`, with a storm of 8 epochs.

| | three, steal 3 to 5% | six, steal 2 to 22% |
| --- | ---: | ---: |
| admitted | 496 | 496 |
| calm wait, s | 0.68 to 0.86 | 0.58 to 0.92 |
| a calm merge, median of six, ms | 607 | 417 |
| the storm's first epoch, s | **3.19** | 2.30 |
| its next epochs, s | 1.9 to 2.1 | 1.4 to 2.0 |
| the leader killed in the storm: that epoch and the next two, s | **4.1, 4.4, 3.7**, with 98.5% of the switches and 93% of the traffic | |

**Three coordinators carry the calm mix, but not a storm with a failure.** The hosts then measured 84 and 86% of CPU on the two survivors. Six merge the same reports **1.46 times** as fast as three, where the target is 1.7.

An earlier pair at `23b7882` is flawed, since switches of the run before it had probably not been stopped, and kept making handshakes. Three coordinators then took 0.6 to 1.2 s, 1.5 s with the leader killed in calm traffic,
and **2.7 s** in the epoch in which it came back. Six took 0.46 to 0.66 s. One more run on three was stopped too early, and had committed its calm answers after 1.0 to 1.3 s, at a steal of up to 18%.

## `growth`: 20,000 switches and 2,000 queries

Six coordinators, and the switches on 25 or 40 machines. The command is that of [the earlier runs](growth.md).

| code | voters | epochs | admitted | result |
| --- | --- | ---: | ---: | --- |
| `8c7aeb9` | 5 | 16 | 1,922 | The view flapped, and revisions piled up. Stopped unchecked. The hosts measured 93 to 96% of CPU |
| `23b7882` | 5 | 12 | 2,000 | All `ok`, mostly within 1.1 to 1.8 s. One epoch took **3.7 s,** as a profiler was writing its results. Cancelling all queries at the end left two epochs without switches |
| `f167ded` | 5 | 60 | 2,000 | **Collapsed in the first epochs of the full mix, and never recovered:** 49% `ok`, 23% of switches, 40,962 answers unread, none wrong. Three machines were at 99% of CPU |
| `7b9caef` | 3 | 60 | 2,000 | All `ok`, with 99.95% of the switches. The median wait was 1.7 s. One epoch took **3.7 s,** the second of the full mix, and the others at most 2.7. At most 71% of CPU and 62% of memory |

The last two had the same seed, 8123, and the same machines. With five voters each switch has three connections and each report three copies, against two with three voters. An epoch is 1.3 GB, so five voters fill the overlay's links and
processors. **Admission counts reports and switches, but not copies or bytes, and so does not prevent that collapse.** Once it has begun, switches move and send their epochs again, which keeps it going.
The first epoch after the 2,000 queries had been submitted, which is warm-up, was read after 6.7 and 8.6 s in those two runs, although it was committed within a second.

## Calm `wide`, against `3041888`

Three alternating pairs on a 32-core AMD EPYC VM, of `highwater lab bench --epochs 14 --warm-up 8 --oracle-seconds 10 --seed S`. **The host withheld 82 to 259 core-seconds in each run,** against 4 to 55 in
[the last comparison](results-after-the-rewrite.md), and both versions had epochs of about 2 s. So these runs say nothing of the target of 300 ms at the p99, except that it has not been shown.

| seed | code | admitted | switches, traffic | wait in ms: median, p99 | coordinator CPU an epoch, s | upstream, MB | the first epoch, ms | steal, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 8101 | `3041888` | 497 | 99.998%, 99.91% | 603, 2,106 | 30.4 | 170 | 2,738 | 130 |
| | `cc373ca` | 495 | 99.993%, 99.64% | 498, 2,212 | 24.1 | 197 | 950 | 98 |
| 8102 | `3041888` | 484 | 99.965%, 98.22% | 457, 2,562 | 30.7 | 198 | 2,954 | 82 |
| | `cc373ca` | 496 | 100%, 100% | 365, 1,955 | 23.9 | 199 | 819 | 259 |
| 8103 | `3041888` | 497 | 100%, 100% | 655, 1,886 | 24.3 | 174 | 2,711 | 180 |
| | `cc373ca` | 495 | 100%, 100% | 296, 1,854 | 23.9 | 198 | 1,587 | 95 |

Every measured answer was `ok`, and none was wrong. The new code had the lower median in each pair, where [it had been the slower](results-after-the-rewrite.md). In two of its three warm-ups, first answers had as little as 39% and 75% of the traffic,
and one took 2.7 s. The old code's first full epoch had 22 to 50%.
