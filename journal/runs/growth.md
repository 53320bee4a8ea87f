# How cost grows

These runs are from before [the merge in shards](kestrel-with-shards.md#growth-20000-switches-and-2000-queries).

Three coordinators answer 500 queries for 11,000 switches, and six for 20,000. **20,000 switches with 2,000 queries collapsed.**
Six saturate at 1.7 times the switches that three do, which is only about 1.4 times the reports.

**With the rewritten report path (`c38301e`), 20,000 switches with 2,000 queries still collapse.** Six coordinators admitted 1,933 queries, in 44 s, with the switches on 39 machines. Every switch was in each merge until those queries
came into force. Then the coordinators' machines were 97 to 100% busy, and merges had between none and two thirds of the switches. We stopped the run after some 36 epochs, before its answers were checked. In a few stack samples the
report thread was mostly reading switches' progress and writing their tuning, whose cost is switches times measurements. Admission does not book that. **The rest of this page is from before the rewrite.**

Every figure is from one run, on 8-core AMD EPYC VMs with 32 GB on an overlay network, whose tunnels use the same cores. Such
VMs differ in speed by up to a factor of 2. Each coordinator had a VM, and so had the clients. What was replayed is
[`growth`](../../docs/reference/workloads.md): generated flow records, 2,000 a second at the mean switch, with no busy switches, and the
standard mix with churn. A point has 8 measured epochs after 8 to 10 of warm-up, which is too few for a p99.

Rows marked * are from commit `4772779`, before merging was redesigned. The others are from `009ccf0`, and their answers were checked
for form and planted keys only. None that was checked was wrong.

![Coordinator CPU, upstream bytes and wait, against switches and against queries](growth.svg)

CPU is that of all the coordinators' processes, each of which has 40 s in an epoch. *VM* is what the VMs' host measured for the
coordinators' machines, tunnels included. Their memory was 64 or 65%, nearly all of it the heap that the launcher sets aside.

## With the number of switches

500 queries offered.

| switches | coordinators | admitted | `ok` | CPU, s an epoch | VM | live heap, GB | upstream, MB an epoch | wait, median / longest, ms |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 500* | 3 | 497 | 100% | 4.4 | | 1.4 | 41 | 132 / 156 |
| 1,000* | 3 | 500 | 100% | 6.1 | | 1.4 | 70 | 334 / 381 |
| 4,000* | 3 | 500 | 100% | 11.8 | | 3.3 | 179 | 412 / 591 |
| 11,000 | 3 | 500 | 100% | 26.8 | 52 to 66% | 2.5 | 291 | 1,106 / 1,498 |
| 20,000 | 6 | 500 | 100% | 57.3 | up to 67% | 2.6 | 450 | 816 / 1,272 |

All switches contributed. The waits include the packed switches' own close: 500 to 1,400 share 8 cores.

## With the number of queries

4,000 switches and 3 coordinators.

| offered | admitted | `ok` | CPU, s an epoch | live heap, GB | reports held, MB | upstream, MB an epoch | reports merged a second | wait, median / longest, ms |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 100* | 100 | 100% | 8.5 | 0.3 | 19 | 58 | 1.5 million | 116 / 178 |
| 500* | 500 | 100% | 11.8 | 3.3 | 40 | 179 | 4.8 million | 412 / 591 |
| 2,000* | 1,359 | 100% | 17.6 | 2.8 | 92 | 352 | 9.4 million | 496 / 808 |
| 2,000 | 1,660 | 100% | 20.6 | 2.0 | 79 | 325 | 10.3 million | 804 / 1,089 |

Most of the rest were refused for the bytes that one switch may send after the close. The later run waits longer, and we have not found why.

## Three coordinators against six

500 queries, and more switches until the coordinators strained. Of the six, three did not vote.

| coordinators | switches | reports an epoch | VM | wait | contributing |
| ---: | ---: | ---: | ---: | --- | ---: |
| 3 | 11,000 | 46 million | 52 to 66% | median 1.1 s, longest 1.5 s | 100% |
| 6 | 20,000 | 68 million | up to 67% | median 0.8 s, longest 1.3 s | 100% |
| 3 | 15,000 | about 56 million | 74 to 80% | median 2.0 s, longest **3.2 s** | 99.4% |
| 6 | 25,500 | about 80 million | up to 78% | an epoch's mean 0.9 to 1.8 s | some answers lacked 1% |

The last two are saturated: switches fail over by the thousand, and shards are merged more than once, so their reports are extrapolated
from the first two. The last run was stopped before its answers were checked, and its figures are the coordinators' own. In its warm-up
an answer took 3.2 s.

So six carry 1.7 to 1.8 times the switches and traffic of three, as well or better. **In reports merged that is 1.4 to 1.5 times, under the
target of 1.7,** because a larger network sends fewer reports for each switch, and this load is bound by switches. No load that we
could generate was bound by merging. Coordinators of 2 cores saturated, but on tunnels, admission and the JVM's compiler.

## What a coordinator can take

`kestrel` with the whole mix took 8.0 s of CPU an epoch at each of five, for 800 switches and 26 million reports. The 11,000 switches above
took 9.0 s at each of three, for 3,667 and 15 million. That is **0.27 µs a report and 1.35 ms a switch**, so a switch costs as much as 5,000 reports.
A report's cost is mostly unpacking, TLS and forwarding. Admission's `merge` budget counts this way, and allows 16 million reports a second
at each coordinator, or 54% of 8 cores.

On these VMs the tunnel saturates first, at about 9 million a second. That is the figure for `admission.merge_reports_per_second` on such a network.

## What breaks first

1. **Packets.** With 3,300 switches at home, a coordinator's tunnel kept one thread 53 to 70% busy, and cost more than merging, unpacking and
   TLS together. At 75 to 85%, acknowledgements were late and switches began to fail over. Most packets are small: statuses, tuning and
   their acknowledgements.
2. **Admission's study** of the traffic, which every coordinator makes, took 0.4 to 0.6 of a core from 20,000 switches on.
3. **Overload still feeds itself.** With 20,000 switches, 2,000 queries and 6 coordinators (`90aca9c`), the switches' VMs and the coordinators' were at 98% or more.
   Several coordinators merged each shard, commits took 1.7 s, and the log reached its 37th term. In four minutes it and the store
   filled disks of 8 GB. Admission had taken all 2,000, at two thirds of its budget then. The budget is now 0.6 of that, which would
   still admit most of them. Overload has been damped further since, and the run was not repeated.

Descriptors were no limit: these VMs allow a process 20,000, and a coordinator needs two for each switch at home.

## 4,000 full links, on paper

This is reasoned, not measured. Uplinks bound the coordinators' work, whatever the links carry: 4,000 times 1.06 MB is 4.2 GB an epoch, or
6.8 Gbps, and 2.4 times that between five or more voters. At `kestrel`'s 4.5 bytes a report that is 940 million reports, and at the cost above 260 s of CPU an epoch.
To stay under 60% with one down takes 12 coordinators of 8 cores, and more for TCP, on links of 10 Gbps. That is six times the largest load that
ran well here. One measurement is merged by one machine, so the largest distinct count, at 400 million pairs, would be at that machine's limit.
The switch is the nearer limit: see [full links](scenarios.md#full-links).

## To repeat it

```
highwater lab fleet prepare --dir fleet --profile growth,seed=4201,switches=20000,markers \
  --coordinators hw0:8400,hw1:8400,hw2:8400 [--non-voters hw3:8400,hw4:8400,hw5:8400]
highwater lab fleet coordinator --dir fleet --data DATA --index N --new                        # each coordinator
highwater lab fleet switches --dir fleet --data DATA --range 0-908 --switches-per-process 455  # 2 processes a machine
highwater lab bench --cluster fleet/cluster.json --queries 500 --warm-up 10 --epochs 8 --oracle-seconds 0
```

Reports merged and held, and the live heap, are from `/metrics`: `highwater_reports_merged_total`, `highwater_held_report_bytes` and
`jvm_gc_live_data_size_bytes`. `gnuplot growth.gnuplot` draws the figure.
