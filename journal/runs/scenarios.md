# The scenarios at full size

The [benchmark's scenarios](../../docs/reference/bench.md#scenarios), on real processes. **No answer was wrong or missing, and no budget was
passed. Only two of the six met their criteria:** `storm-down` and `dense`. A busy `wide` network admitted 496 or 497 of the standard mix's 500 queries, never all.
When traffic began or tripled, **the first answers lacked half of it or more, and some missed the 3 s deadline.**

Every figure is from one run at the default headroom, of `74932ab`, or of `993e956` for `churn`, which was not run again. What was replayed is all of
[`wide`](../../docs/reference/workloads.md): generated flow records, 16 million a second. Everything shared one otherwise idle 32-core AMD EPYC VM: 4,000
switches in 4 processes, their traffic generators, 3 coordinators and the clients. It has 160 s of CPU an epoch, and steady traffic takes about 95.
Its processors waited at most about 3 s for the host's in a run of `74932ab`.

| scenario | epochs | admitted of 500 | `ok` | contributing: switches / traffic / busiest | read after, p50 / p99 / max, ms | CPU, s an epoch | upstream, MB an epoch | |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `before-traffic` | 10 | 500 | **95.4%** | 89% / **68%** / **48%** | 1,697 / 3,379 / **3,877** | 42.3 | 193 | **failed** |
| `spread` | 10 | 497 | 100% | 100% / 100% / 100% | 211 / 231 / 237 | 18.4 | 186 | **failed**: one attack's query was refused |
| `storm-up` | 12 | 497 | 99.98% | 96% / **77%** / **58%** | 217 / 3,050 / **3,411** | 28.7 | 227 | **failed**: the deadline |
| `storm-down` | 12 | 496 | 100% | 100% / 100% / 100% | 190 / 223 / 233 | 17.4 | 135 | passed |
| `churn` (`993e956`) | 130 | 496 | 100% | 100% / 100% / 100% | 454 / 619 / 743 | 15.8 | 158 | **failed**: admission only |

CPU is that of all three coordinators. The times are of any answer. A degraded answer counts as infinitely late, so the p99 *wait* of
`before-traffic` is infinite. The commonest refusal in each run was for one switch's uplink. In `spread` and both storms **"over 2,000 destinations" was refused:** it needed
993 to 1,087 kB of an uplink where 922 were free, and was offered an epsilon of 0.3. No switch passed 64,000 counters or 234,700 bytes in a second.
In the five runs of `74932ab`, with `dense`, 59,187 answers and revisions were checked for form and planted keys, and 1,433 of them whole, from one to three epochs of each run.

Against `33dc930` on the same seeds, steady answers come in less than half the time, and **the two overloads are worse.** There `storm-up` passed, with 2,766 ms at the
longest, and `before-traffic` had 97.5% `ok` and 81% of the traffic.

**Before the traffic.** All 500 were admitted, in 2.2 s. The run was cut to the first 10 epochs of traffic, of the scenario's 24, and no switch's JVM had seen a record before them.

| epoch of traffic | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `ok`, % | 99.8 | 99.6 | 100 | 100 | 93.2 | 92.3 | 92.0 | 91.7 | 92.5 | 92.4 |
| traffic in the first answers, % | 16 | 25 | 48 | 50 | 55 | 88 | 100 | 100 | 100 | 100 |
| longest read, ms | **3,877** | 1,714 | 1,954 | 2,068 | 2,401 | 2,097 | 579 | 401 | 334 | 233 |

The first epoch missed the 3 s deadline. There were 11,782 revisions. Of the 226 degraded answers, 222 were distinct counts that had overrun a switch's uplink, some
by far: "over 2,000 destinations" once got 0.08% of a switch's pairs, where 28% were planned. **The share that was `ok` had not recovered when the run ended,** whereas
at `33dc930` it was back at 99.7% by the tenth epoch. Of 106 arrivals, 77 were admitted.

Three more runs, of 16 epochs at `c6a2983`, tried the switches' compiler options. Each had a busier host than the next, so they rank nothing.

| options | waited for the host | first epoch with all the traffic | `ok` from then on | longest read |
| --- | ---: | ---: | ---: | ---: |
| the lab's own | 422 s | none | | 3,327 ms |
| `-XX:CICompilerCount=12` | 146 s | 8 | 92 to 93% | 4,694 ms |
| `-XX:-TieredCompilation -XX:CICompilerCount=8` | 72 s | 4 | 92%, rising to 95% at the end | 3,970 ms |

In virtual time the same seed has all 500 `ok` from the first epoch, with 877 kB from the busiest switch. So the mix fits, and we take it to be the backlog of the cold start that keeps counts thinned:
they are beyond their tiny envelopes, and late epochs may take most of the uplink. **Why that lasts a minute is not known.** We suspected switches' repeats of epochs that answers lack, but a
fourth run, with the last options and no repeats, also stayed at 93%. By reading, the likelier cause is `ingest.Ration`: after an overload it rises only a tenth an epoch, so it needs over 20 epochs to
get from a few times the mean switch's bytes to a busy one's. That was not tested.

**Spread attacks.** Two were listed in their first epoch, in an `ok` answer, with no decoy. **The scanner was not shown, since its query was refused,**
though it is submitted before the mix. That query is "over 2,000 destinations".

| form | estimate, in thresholds | ε achieved | read after |
| --- | ---: | ---: | ---: |
| 0.05% of the threshold at each of 3,000 switches | 1.50 | 0.012 | 199 ms |
| 0.05% of each switch's own traffic | 1.54 | 0.223 | 217 ms |
| a scanner that touches each switch once | refused | | |

**Storms.** When the volume tripled, **the storm's fourth epoch missed the 3 s deadline.** One answer in it was degraded, a sum that the oracle found to be outside its envelope.

| epoch of the storm | 1 | 2 | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: | ---: |
| switches in the first answers, % | 99 | 99 | 98 | 70 | 90 |
| traffic in them, % | 50 | 50 | 49 | 34 | 43 |
| longest read, ms | 2,051 | 2,019 | 2,505 | **3,411** | 2,416 |

The busiest switches were late, and had not caught up when the run ended. The answers named them as missing, and 4,547 revisions followed. So this run does not show that the busiest
switches' budgets hold a storm. Probably the one VM cannot generate and measure three times the traffic: the switches' processes alone took 105 to 132 s of CPU an epoch.
A coordinator's memory rose from 4,822 to 7,123 MB, and a query waited up to 2.5 s for its reply.

When the volume fell to a fifth, every answer was `ok` and complete.

**Churn,** at `993e956`. None of 63,928 answers was degraded in 11 minutes. Of 656 arrivals 649 were admitted, and at least 490 queries stood throughout. Among the 11 refusals, with the opening mix's 4, was "over 2,000
destinations", which needed 952,352 bytes of an uplink where 922,200 were free. A query was acknowledged or refused in 56 ms at p99 during churn, and in 201 ms with the opening burst.
Five greedy queries fitted. Once they were cancelled, four fitted again, and booked 92.7% as much. The largest switch process, of 1,000 switches, reached 10,206 MB,
about twice what it does in a three-minute run. We did not find why.

## Full links

`dense` replays 12 million single packets a second at each of 8 switches, with a headroom of 1.25. It passed at `74932ab`, on the same VM. **All 8 switches kept up in real time, with 66
queries, not with 250.** The commonest refusal was for a switch's processor.

| | |
| --- | --- |
| admitted | the two examples, and 64 of the other 498 |
| `ok`; contributing | all 396 answers of 6 epochs; 100%, in the warm-up too |
| wait, p50 / max | 70 / 305 ms; up to 1,183 ms in the warm-up |
| "/24s above 1%" at 0.1 | `ok`, at ε = 0.090 |
| "over 2,000 destinations" at 0.5 | `ok`, at ε = 0.490 |
| the latter at 0.05 | refused with an offer of 0.4, which was admitted and `ok`, at ε = 0.387 |
| a switch's CPU, with its generator | 2.7 cores |
| a switch process's resident memory | at most 86 million bytes, where 96 are allowed; 81.9 to 83.2 for the eight at the end |
| checked whole | 3 answers |

Memory was read once an epoch, and this VM seems to keep no high-water mark, so a brief peak may have been missed. Two minutes also say nothing of slow growth.
[The journal](../packet-path.md#full-links) has earlier runs, one of which degraded an offered distinct count.

## To repeat it

```
./highwater lab bench before-traffic --seed 45783  --epochs 10  --start-seconds 45 --oracle-seconds 10
./highwater lab bench spread         --seed 168251 --warm-up 10 --start-seconds 45 --oracle-seconds 10
./highwater lab bench storm-up       --seed 552655 --warm-up 10 --start-seconds 45 --oracle-seconds 10
./highwater lab bench storm-down     --seed 79364  --warm-up 10 --start-seconds 45 --oracle-seconds 10
./highwater lab bench churn          --seed 758392 --warm-up 10 --oracle-seconds 10
./highwater lab bench dense          --seed 20098  --warm-up 3 --epochs 6 --oracle-seconds 10
```

The seeds are those that earlier runs drew. On several machines, put the scenario's events in the workload, such as `wide,seed=4104,markers,storm-up=E`,
where `E` is an epoch (Unix seconds divided by 5) about 90 s after the benchmark starts:

```
highwater lab fleet prepare --dir fleet --profile WORKLOAD --coordinators hw0:8400,hw1:8400,hw2:8400
highwater lab fleet coordinator --dir fleet --data DATA --index N --new                        # each coordinator
highwater lab fleet switches --dir fleet --data DATA --range 0-665 --switches-per-process 223  # and so on
highwater lab bench storm-up --warm-up 10 --cluster fleet/cluster.json
```

The last runs of these scenarios in that way were of `4772779`, on ten 8-core VMs, when half of the mix was admitted. There the scanner was listed, and every switch
contributed in the storm, but only 75.8% of its first epoch's answers were `ok`.
