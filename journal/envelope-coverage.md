# Why first envelopes were too low

**Outcome.** Two faults put 2.1 to 4.4% of first envelopes below the traffic of the epoch before the request, where the contract allows 2%. Admission learnt of a storm one to two seconds after its
first epoch had closed, and it made no allowance for flows that come and go. A switch now sends a forecast halfway through an epoch in which its traffic surges, and a share's envelope allows for the turnover of flows.
On nine new runs, 0.05 to 0.8% of envelopes were too low. The price is capacity on small, light fleets: `demo` admits about 470 of the mix, where it admitted 495.

## The problem

[The fault campaign](runs/fault-check-after-the-rewrite.md#first-envelopes-were-too-low) broke `ENVELOPE_COVERS` in seven runs of nine, and suggested two causes. To separate them, we took the statistics of switches that ran no queries,
asked admission for the envelope of each of the 500 queries, and had the oracle count the truth. That became `highwater lab study coverage`. On three of the campaign's workloads:

| the epoch that must be covered | admission has its statistics | it has only the earlier ones |
| --- | ---: | ---: |
| calm | 1.6% too low | 2.8% |
| a storm's first | 1.6% | **54%** |

Statistics leave a switch 0.7 to 1.3 s after the close, so about a third of all requests fall in the second column. The campaign has a storm every twelve epochs.

## A storm's first epoch

| option | result |
| --- | --- |
| Make a request wait for the last epoch's statistics | Reasoned only. It would take up to 2 s, against a target of 200 ms |
| Scale the snapshot by the totals that the tuner knows | Reasoned only. A storm also moves customers and hot keys, which totals do not show |
| **A switch whose records run at over 1.41 times the last epoch's sends a forecast at 2.5 s** | **54% fell to 2.9%,** the same as in calm traffic |

Forecasts already existed for switches that had just started, so coordinators needed no change. Calm traffic sends none. In a storm's first epoch a switch sends one more statistics message, of up to about 35 kB.

## The turnover of flows

Nearly all the remaining misses were customers' sums, and by up to 3.5 times. We had taken them for sampling error, but `demo` at half load was the worst, with 5.4% of its filtered sums too low, and it has the *best* samples.
A filter with a few hundred flows gets a new one that outweighs all the others, and no sample of earlier epochs can show that. So the allowance must also depend on the number of flows, n.

The table has the filtered sums that were too low on the worst of six workloads, with only the earlier statistics. The sample's relative standard error is e.

| the traffic may exceed the estimate by | too low | median envelope over estimate, on `demo` |
| --- | ---: | ---: |
| 10 e, as before | 5.4% | 3.0 |
| 20 e | 1.9% | 5.0 |
| 30 e | 1.1% | 6.9 |
| the larger of 10 e and 100/√n | 1.2% | 6.4 |
| **both, added in quadrature** | **0.9%** | 6.8 |
| the same with 130/√n | 0.65% | 8.4 |

A larger envelope is not free, since it may be filled with that many more keys. With 130/√n for all sums, `demo` on 25 switches fell from 495 admitted to 435. Half of that was absolute thresholds, whose local thresholds fall as the envelope grows.
They now keep the old allowance, which missed 0.6% of the mix's service queries. **An absolute threshold on a filter with few, heavy-tailed flows can therefore still be missed in 2 to 5% of requests.** The mix has no such query.
`wide` and `kestrel` have so many flows that their counts did not change.

## Results

`highwater lab study coverage --workload W,seed=S`, on an 8-core AMD EPYC VM. Half of the epochs are a storm's. `wide` ran with `--epochs 1`, and its last two seeds with `--queries 125`, since its oracle is slow.

| W | seed 8101 | 8102 | 8103 | a storm's first epoch without forecasts |
| --- | ---: | ---: | ---: | ---: |
| `wide,switches=60` | 0.43% | 0.23% | 0.53% | 41 to 45% |
| `backbone` | 0.08% | 0.13% | 0.05% | 28 to 46% |
| `wide` | 0.60% | 0.40% | 0.80% | 68 to 70% |

On real processes, two of the campaign's clusters that had failed this check in both earlier campaigns then passed every check: `lab chaos --isolate --coordinators 3` with `--seed 103 --workload demo,switches=25`,
and with `--seed 105 --workload demo,switches=25,load=0.5`. They had 39 faults each, and shared one 8-core VM at a load of 5 to 6, far below the campaign's. They admitted 1,008 of 1,246 and 1,125 of 1,233 queries, against 1,075 of 1,263 and 1,127 of 1,240 before.

## What is left

A switch that listens to flow exports reports 17 s or more after the close, and its forecasts are as late. Admission cannot know of a storm there until then, so a run on live input with frequent storms can still break the promise. It was not run again.
