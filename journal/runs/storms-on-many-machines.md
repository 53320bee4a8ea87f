# Storms, failures and three sites on many machines

## The question

On one machine, a recorded `kestrel` storm with two of five coordinators killed is answered in 1.2 s with every switch. But a recording ignores tuning and credit, and loopback is not a link.
Real switches cannot show more there: their generators need about 200 cores in that storm. So, with real switches and real links:

1. Does every storm epoch have 99.9% of the switches within 1.5 s, through the leader's loss, the loss of two, and their return?
2. In three sites 90 ms apart, is the calm wait under 700 ms, and under 2.5 s through a site's loss?

At `d24b93b8`, 32 machines of 8 cores ran the switches, were up to 92% busy in the storm, and may have been why switches were missing. So the smallest cluster that answers has 40 for the switches, 5 for the coordinators and one for the clients.

## Method

46 AMD EPYC VMs of 8 cores. Each of 40 ran 100 real switches in one process, on generated `kestrel` traffic. The standard mix churned throughout.
The overlay network uses the same cores, and the hosts withheld up to 31% of some machine's processor time in one site, and up to 50% in the run with three. So these waits are longer than dedicated machines would give.

```sh
highwater lab fleet prepare --dir fleet --coordinators hw0:8400,...,hw4:8400 --profile kestrel,seed=340871,markers,storm-up=T+36  # three sites: --round-trip-ms 90
highwater lab fleet coordinator --dir fleet --data DATA --index N --new
highwater lab fleet switches --dir fleet --data DATA --range 0-99 --switches-per-process 100                                      # and so on
highwater lab bench --cluster fleet/cluster.json --warm-up 4 --epochs 76 --oracle-seconds 0
```

A killed coordinator died 50 ms before a close, and was started again 6 s later. A wait is until the operators' own streams had the epoch's last answer.
Answers were checked for form and planted keys, and were not counted exactly. None was wrong or missing in any run.

## First runs, at `7d811846`

497 of the 500 queries were admitted, in 6.9 s.

| epochs | wait, ms | switches | `ok` |
| --- | ---: | ---: | ---: |
| 22 calm ones | 380 to 1,056 | all | 100% |
| calm, the leader killed | 2,007 | all | 100% |
| 22 of the storm, with no kill | 856 to 1,977 | all | 99% |
| storm, the leader killed | 2,197 | all | 99% |
| storm, two killed, and the next | 2,256; 2,346 | 98.9%; 99.8% | 99% |
| **the seven after those** | **4,434 to 17,585** | **67% at the least** | 99% |

At `d24b93b8` the median answer had 40 switches when two were killed, so that epoch is far better. But then the cluster collapsed for 35 s, which no recorded run had shown.

### The collapse

The first guess was the two coordinators' return, as at `d24b93b8`. The logs refuted it: two revisions stalled on all three survivors 12 s before either was back in the view.
From that moment each survivor's `reports` thread used 4 s of every 5, twice its usual time, while its workers were three quarters idle.

A second run with a profiler did not collapse. It had 474 queries, and lacked one switch for one epoch: the wait was 2,541 ms, and then at most 1,276. It did show that a page of new memory costs these VMs about 7 s a gigabyte, where the code assumed 1.
Cutting off two coordinators and 100 switches then put `ChunkPool.newChunk` in 146 of that thread's 501 samples.

So the explanation is this. An epoch that lacks a switch is kept for its revision, and so the next needs about a gigabyte of new memory on each survivor. The pool's reserve grew only while all workers were idle, by one task at a time, and only up to half of the limit.
Once it was empty, the one thread that stores frames paid for the page faults. It fell behind, the next epoch lacked switches too, and was kept as well. Recorded runs never lacked a switch, so they never got there.

| option | verdict |
| --- | --- |
| Allocate nine epochs' memory while calm | 5 GB and 35 CPU-seconds for each coordinator, by arithmetic, whether or not it is ever needed. Not built. |
| Huge pages | They [have stopped coordinators](../bugs/K-21-huge-pages-stop-a-coordinator.md). Not tried again. |
| Up to half of the workers refill a reserve that is running out, ahead of revisions | Built, as `ReserveGrower`. The reserve now reaches three quarters of the limit, where eviction begins, and `ChunkPoolTest` says so. |

### Three sites, 90 ms apart

Two coordinators were in each of two sites, and one in the third with the clients. Each site had a third of the switches. A site was lost by a cut of 30 s.

| epochs | wait, ms | switches |
| --- | ---: | --- |
| 22 calm ones | 1,400 to 2,566 | all |
| the leader's site lost; then another | 2,940; 2,708 | 77%; 90% |
| while a site was away | 1,020 to 1,843 | exactly the other two sites' 67.5% |
| the five epochs after each return | up to 2,619; **up to 3,699** | 87%; 81% at the least |

Sketching and counting took 570 to 1,300 ms, against 150 to 350 in one site. Their four messages in a row account for 180 ms. The rest is probably the merge's 49 MB, on 20 long connections that are idle between closes.
A switch that is cut off has no tuning, and took three times its usual processor time. That filled the machines of the lost site, so part of the return's cost is the generators catching up.

## After the fixes

The question for this run: is the collapse gone? Only real switches make an epoch lack some in a storm, and only these machines have had such slow page faults. So two coordinators are killed twice, and the second time 100 switches are cut off as well, which forces every epoch to be kept.

It ran at `b3b8cf2e`, which also has [the priority for an overrunning merge](../twenty-thousand-switches.md), on the new seed 128553. These were other machines, and their hosts were quieter, so the shorter waits are not the code's gain alone.
495 queries were admitted, in 7.9 s. Churn's refusals left 475 when the storm began, and 460 at the end. One submission took 167 ms at the median, and 692 at the p99.

| epochs | wait, ms | switches | `ok` |
| --- | ---: | ---: | ---: |
| 21 calm ones | 244 to 461 | all | 100% |
| calm, the leader killed | 912 | all | 100% |
| 35 of the storm, with no kill | 414 to 1,354 | all | 99.6% |
| storm, the leader killed | 1,456 | all | 99.6% |
| **storm, two killed, and the next** | **2,144; 1,944** | **99.6%**; all | 99.6% |
| two killed again | **2,061** | all | 99.6% |
| six epochs with 100 switches cut off, from 12 s after that | 647 to 1,970 | all others | 99.6% |
| the five after those switches' return | up to 2,093 | 98.0%, rising to all | 99.6% |

The collapse did not recur, and every answer was within 3 s.

## Second copies that are not there

The switches that missed the epoch of the two kills were busy ones that had lost both their home and their first standby. On two of the six links concerned, the third holder had about as much of them as they could have sent again since the kill. So their second copies had not arrived.
The suspect is `CopyRate`. A merge's burst delays heartbeats just when hardly any copies flow, the limit falls to 70% of that trickle, and it doubles only once a second. Loopback has no such queue.
The question: does that happen, and does a faster rise bring those switches in? Two short storms on the same machines, with and without it, have three double kills each.

Both ran `b3b8cf2e` with a line of logging, on seed 128553, and admitted 497 queries. The fast rise is at `6843938d`: after half a second without a queue, the limit doubles every 100 ms, up to half of the recent peak.

| | three double kills: wait, ms | switches | the next epochs' waits |
| --- | --- | --- | --- |
| as shipped | 1,687; 2,036; 2,314 | all; 99.98%; 99.95% | 1,312; 1,195; 1,825 |
| with the fast rise | 2,344; 2,154; 1,868 | 99.6%; all; all | 2,305; 1,461; not measured |

**It showed no gain, and was removed.** The guess was half right. The limit does fall, on about half of the links in every storm epoch, often to 2 to 5 MB/s. But it mostly falls in the last second before the close, and seldom in the merge. That is when most of an epoch's frames arrive, and a rise that begins half a second later comes too late.
Nor is it the only cause. The busiest switches use three quarters of their uplinks in this storm, and seal 200 to 1,000 ms after the close with no fault at all. Many of the late ones were also 0.3 to 1 s behind their traffic, on threads that six switches share.

## The answers

1. **Storms: partly.** With no fault, or the leader's loss, every epoch had every switch. The leader's loss took 1.46 s on the quieter machines. Through the loss of two, five trials of the shipped code took 1.7 to 2.3 s, against a target of 1.5, and one of them had under 99.9% of the switches.
2. **Three sites: no.** The calm wait was 1.4 to 2.6 s against 700 ms, and a site's loss took up to 2.9 s against 2.5. A site's return missed the 3 s deadline twice. That run was not repeated after the fixes.

Next, leave `CopyRate` alone while a link carries far less than it is configured for, and send fewer bytes in the merge. The six runs held 368 cores for 46 minutes in all.
