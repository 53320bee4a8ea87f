# `kestrel`: 4,000 switches

These runs are from before [the merge in shards](kestrel-with-shards.md).

Five coordinators admit 494 of the 500 queries, and carry a storm of three times the traffic with nearly every switch in every answer, and in most epochs 99% of them `ok`.
**The storm's first epoch missed the deadline in two runs of three, and so did two failures at once. With the coordinators in two sites, so did some single failures in the storm.**
No answer that was checked was wrong, and no process ended by itself.

The machines were 8-core AMD EPYC VMs with 32 GB: 5 for coordinators, 40 for switches at 100 to a process, and one for the clients. The network was an overlay whose
tunnels use the same cores, and carries about 150 MB/s on one connection. The traffic was generated: 200 million flow records a second, and 600 million in the storm.
Each run offered the standard mix with churn, at a headroom of 2, on the code of `c38301e`. [The journal](../store-then-ask.md) has the runs that failed before it.

## A storm, with faults

Times are from an epoch's close until a client had read its last answer. Each fault hit the log's leader 20 ms after a close, except the loss, which began 500 ms before one and lasted 12 s.

| | target | seed 90417, one site | seed 2494, two sites 40 ms apart |
| --- | --- | ---: | ---: |
| admitted; standing when the storm began | 500; 455 | **494**; 489 | **494**; 491 |
| calm (5 and 2 epochs) | 0.6 s at the p99 | **1.0 to 1.4 s** | 1.3 to 1.5 s |
| the first epoch of the mix | 1.5 s | 1.3 s | **2.1 s** |
| calm, the leader killed | 2 s | 1.98 s | not measured |
| the storm's first epoch | 2.5 s | **3.3 s** | **3.6 s** |
| its other epochs with no fault in or just before them | 2.5 s | 1.7 to 2.2 s, and two of **2.6 and 2.9** | 2.0 to 2.4 s, and three of **2.5 to 2.7** |
| the leader paused | 3 s | 2.94 s | 2.98 s |
| the leader cut off | 3 s | 2.7 s | **4.7 s** |
| the leader losing 5% of its packets | 3 s | 2.7 s | **3.6 s** |
| the leader killed | 3 s | 2.7 s | **3.2 s** |
| two of the five killed | 3 s | **4.7 s** | **3.2 s** |
| `ok` in the worst epoch | 95% | 99.0% | 98.8% |
| switches and traffic in the first storm epoch | 99% | 99.7%, **98.5%** | 99.8%, 99.2% |
| the same in the worst other epoch with at most one fault | 99% | 99.9%, 99.6% | 99.9%, 99.7% |
| arrivals admitted | the cheap ones | 168 of 179 | 147 of 158 |
| answers and revisions checked for form and planted keys | | 21,005 | 18,038 |

The last epoch of the storm's 30 was not measured. A few cheap arrivals were refused in each run, because one switch's uplink was booked in full. The one answer that is
degraded throughout the storm is `superspreaders`, which then has more than the 20,000 keys that an answer can list.

A calm epoch took 48 to 66 s of the coordinators' CPU and 570 MB upstream, and a storm epoch 50 to 100 s and 900 MB. In the storm in two sites, the hosts measured up to 76% of CPU and 60% of memory on the
coordinators' machines, and 65% of CPU at the median of all machines. Seen from inside in the other run, the switches' machines were 50 to 69% busy, and lost up to 23% more to other guests.

## A storm with no fault, on a new seed

Seed 77123, in one site: 494 admitted, 491 standing when the storm began, and 222 of 234 arrivals admitted. **Every switch was in every answer.** Thirteen calm epochs were read within 0.85 to 1.13 s.
The storm's first took **2.6 s**, and its other 29 took 1.6 to 2.3 s. The first calm epoch after it took 0.9 s.

At least 98.6% of the answers were `ok` for 27 epochs. **In the storm's last three only 88% were,** and upstream rose from 900 to 1,200 MB. No mass raising of envelopes came before it, and we have not found the cause.
Of 22,500 answers checked for form and planted keys, and 10 against an exact count, none was wrong. The hosts measured at most 68% of CPU and 73% of memory in the storm.

## On three coordinators

**Three coordinators of 8 cores admit only 129 of the mix,** because the `merge` budget runs out at 140 million reports. With those, on seed 31877, calm epochs were read within 0.65 to 0.93 s,
and the storm's within 2.0 s. With the leader killed that was 2.2 s when calm, and **3.8 s** in the storm. Every switch contributed. The hosts measured 59 to 65% of CPU on the coordinators in the storm.

## Not run

A tenfold storm, which these machines cannot generate. It has only been run [in virtual time](../overload-at-the-switch.md#one-sampling-level-and-one-window-after-the-close).

## To repeat it

`T` is an epoch (Unix seconds over 5) some 25 after the switches start.

```
highwater lab fleet prepare --dir fleet --coordinators hw0:8400,...,hw4:8400 --profile kestrel,seed=90417,markers,storm-up=T+30
highwater lab fleet coordinator --dir fleet --data DATA --index N --new                       # on each coordinator
highwater lab fleet switches --dir fleet --data DATA --range 0-99 --switches-per-process 100  # and so on, on 40 machines
highwater lab bench --cluster fleet/cluster.json --warm-up 1 --epochs 40 --oracle-seconds 0 --json bench.json
```

Each epoch's figures are in the JSON's `series`. The faults were `kill -9` with a restart after 6 s (at T − 4, T + 21, and two at T + 26), `kill -STOP` for 7 s (T + 8), and nftables rules
on ports 8401 to 8403 that drop everything for 7 s (T + 12) or 5% for 12 s (T + 16). `highwater_log_leader` in `/metrics` says which coordinator leads.

## Before the report path was rewritten

At `882aa20`, seed 2494 in two sites admitted 467 queries, of which about 404 stood after churn. Its calm wait was 324 ms at the median and 735 at the p99. With the leader's machine destroyed in a storm, all 12 epochs
missed the deadline, at 3.2 to 3.7 s, and the largest query's answers had a quarter of the switches. This page at `3041888` has that run in full.

## Older code: a process for each switch

**All that follows was measured at `c631305`**, before the present report path and the work on overload, the wait, admission and a switch's memory. It is still the only run with 4,000
processes, with 300 epochs, or with the spread attacks.

In steady traffic, 499 of the 500 queries stood, every answer was `ok`, and the spread attacks were found. **The wait, a switch's peak memory and
the coordinators' load miss their targets. Losing the leader in a storm overloaded the cluster, and it did not recover in the minute that we watched.**
No answer that was checked was wrong.

| what | target | measured | |
| --- | --- | --- | --- |
| the mix admitted | 500 | 499, at a headroom of 2 and of 1 | **missed** |
| answers `ok` | 99.9% | 100% | met |
| p99 wait | 1 s | 1,878 ms (median 1,027) | **missed** |
| a switch process's resident memory | 96 MB | at most 93.5 at the long run's end; peaks of up to 113.6 | **missed at the peak** |
| coordinators busy | under 60% | at most 29% in the JVM; 50 to 70% for whole VMs | **missed** by the busiest VMs |
| p99 to acknowledge or refuse | 200 ms | 284 ms | **missed** |
| admitting 500 queries | 10 s | 3.6 to 8.3 s | met |
| the spread attacks | found at once, within 3 s | all three; 2,476 ms at the longest | met |
| the leader lost in a storm | 3 s | 10.9 s, and 199 answers unread | **missed** |

Each figure is one run at `c631305`. The traffic was generated: 200 million flow records a second, not 4,000 full links.

The machines were 8-core AMD EPYC VMs with 32 GB: 5 for coordinators, 58 with 68 or 69 switch processes each, and one for a run's clients. They were in
two sites 40 ms apart, with three coordinators, half of the switches and the clients in the first. The network was an overlay whose tunnels use the same cores.
Such VMs differ in speed by up to a factor of 2, and their hosts are shared: two coordinators' VMs were replaced before the long run,
because they lost a fifth and a half of their time to other guests.

### Admission

No headroom that we tried admitted all 500.

| headroom | admitted | refused |
| ---: | ---: | --- |
| 2, the default | 499 | `superspreaders`: it needs 1,013,611 bytes an epoch from one switch, and 922,200 were free. An epsilon of 0.3 was offered |
| 1.2 and 1.1 | 498 | `spread-17` and `spread-73`, two distinct counts, for the uplink |
| 1 | 499 | `spread-73`: it needs 58,513 bytes, and 24,246 were free for it |

At a headroom of 1 the uplink is not full: 78% of it was reserved. But once distinct counts hold half of an uplink, another may take only a tenth of what is left.

At the default headroom, 8 epochs had 100% of 3,968 answers `ok`, with waits of 1,387 ms at the median and 2,114 at most. That was on the two VMs that were then
replaced, and the switches had only just warmed up. Their first 90 s under the mix kept their VMs fully busy, with few of them contributing and 2,810 answers not `ok`.

### 300 epochs

The standard mix with churn, at **a headroom of 1**, so that `superspreaders` stands. The runs below have the same headroom.

| | |
| --- | --- |
| admitted at first; arrivals admitted | 499 of 500 in 8.3 s; 1,575 of 1,579 |
| answers `ok` | 100% of 148,735; none missing |
| contributing: switches, traffic, the busiest | 99.999%, 99.996%, 99.989% |
| wait: p50, p99, max | 1,027, 1,878, 2,709 ms |
| coordinator CPU an epoch | 43.9 s |
| upstream an epoch; the busiest switch; its peak second | 576 MB; 663 kB; 233,994 bytes |
| p99 to acknowledge or refuse; during churn | 284 ms; 242 ms |
| checked for form and planted keys; whole; wrong | 156,538; 20, in 2 epochs; 0 |
| switch processes, resident at the end: median, max | 87.2, 93.5 MB |
| their peaks since they started: median, max | 104.4, 113.6 MB; 3,998 of the 4,000 passed 96 |
| coordinators' VMs, seen from inside | 30 to 45% busy on average; 17.9 GB resident, most of it heap set aside at the start |
| the same, as their hosts measured them, five times | 50 to 70% of CPU, the busiest 62 to 70%; 58% of memory |
| all VMs, likewise, at the median (a switches' VM) | 39 to 46% of CPU; 17% of memory |

In 295 of the 300 epochs some answer took over a second. The worst came in the last third, when three coordinators' VMs lost up to 17 to 35% of their time to other
guests. That does not explain the miss: in each 50 epochs before then, the median was already 949 to 1,026 ms.

Counters read every 100 ms, on the coordinators and on two switches' VMs, suggest where the second goes. Four fifths of an epoch's upstream bytes leave in the 100 ms
after its close. The switches' VMs are then fully busy until about 500 ms. The coordinators are copying frames to each other, at up to 400 to 600 MB/s each, until about 700 ms.

### The spread attacks

Their queries were submitted first, and then the whole mix, of which 499 were admitted. Each attack was listed in its first epoch in an `ok` answer, and no decoy ever was.

| attack | estimate, in thresholds | read after |
| --- | ---: | ---: |
| `spread-even` | 1.50 | 1,084 ms |
| `spread-proportional` | 1.45 | 973 ms |
| `spread-scan` | 1.56 | 1,869 ms |

All 3,493 answers of those 7 epochs were `ok`, and the longest wait was 2,476 ms. With the warm-up, 7,078 were checked for form and planted keys, and 20 whole.

### The storm, on that code

Traffic tripled, and the leader's VM was destroyed 2.3 s into that epoch. **The run ends `BROKEN`.**

| epoch of the storm | `ok` | switches contributing | read: p50, max |
| --- | ---: | ---: | ---: |
| the one before | 100% | 100% | 1.1, 1.3 s |
| 1 | 74% | 57% | 3.2, 7.8 s |
| 2 to 9 | 49 to 56% | 11 to 41% | 2.7 to 4.0, 4.9 s |
| 10 | 33% | 29% | 10.1, 10.9 s |
| 11 | 51% | 29% | 3.3, 4.2 s |

199 answers were still unread when the clients gave up, 20 s after the last close. The coordinators' own metrics show answers published just after that, 29 s late.
The four survivors were 60 to 90% busy, and the switches' VMs about 86%. Each survivor took a peer for lost 44 to 91 times in that minute, and frames were sent again.
Traffic was three times what admission had reserved for. We did not run the storm at the default headroom, nor without the loss, so we cannot say how much each adds.

No request failed and no switch passed a budget, though 43 processes were above 96 MB resident at the end. Of 20,761 answers and revisions checked for form and planted
keys, and 20 checked whole, none was wrong. One criterion was not evaluated: we cut short the recount of which degraded answers were inside their envelopes.

### Commands

`S` is an epoch (Unix seconds over 5) after the long run's end, and `T` one some 30 later. Write out the sums.

```
highwater lab fleet prepare --dir fleet --headroom 1 --coordinators hw0:8400,...,hw4:8400 \
  --profile kestrel,seed=2494,markers,spread-even=S+2,spread-proportional=(S+1)+2,spread-scan=(S+2)+2,storm-up=T
highwater lab fleet coordinator --dir fleet --data DATA --index N --new     # on each coordinator
highwater lab fleet switches --dir fleet --data DATA --range 0-67           # and so on, on each of 58 machines
highwater lab bench --cluster fleet/cluster.json --epochs 300 --warm-up 14 --oracle-seconds 60
highwater lab fleet usage --data DATA --json                                # on each machine
highwater lab bench spread --cluster fleet/cluster.json --epochs 4 --warm-up 6 --oracle-seconds 150
highwater lab bench storm-up --cluster fleet/cluster.json --epochs 24 --warm-up 6 --oracle-seconds 45
```

Give new switches three minutes under the mix before measuring. To change the headroom, edit `fleet/fleet.json`, and stop and start the coordinators without `--new`; the switches reconnect.
