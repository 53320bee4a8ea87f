# What admission got wrong in a storm, and what it costs to run

**Outcome.** The fall to 88% `ok` late in a `kestrel` storm came from a loose query that widened the envelope of a measurement which it shared with "over 2,000 destinations". That is now costed, and the special case that had hidden it is deleted.
Cheap queries have a reserve that no estimate can close. Admission's work no longer grows with the fleet. **The target of 500 admitted is still missed:** `kestrel` takes 494 to 497 and `wide` 488 to 496, because the whole mix does not fit an uplink at twice the traffic.

All figures are in virtual time, on 8-core AMD EPYC VMs, one run for each seed, unless they say otherwise. Those with no command are from scratch harnesses around the classes of `highwater lab study capacity`.

## A shared measurement's envelope

On seed 77123, [`ok` fell to 88% after 27 epochs of a storm](runs/kestrel.md#a-storm-with-no-fault-on-a-new-seed), and upstream rose from 900 to 1,200 MB. We replayed that run's arrivals on all 4,000 switches, with several epochs' arrivals in one:

| arrivals so far | before: `ok`, upstream | after |
| ---: | --- | --- |
| 150 | 487 of 491, 875 MB | 488 of 491, 823 MB |
| 200 | 469 of 490, 786 MB | 489 of 490, 890 MB |
| 215 | **404 of 489, 1,256 MB** | 487 of 488, 895 MB |
| 235 | 427 of 488, 1,107 MB | 486 of 487, 850 MB |

One of those arrivals, `spread-112`, counts each source's destinations, as "over 2,000 destinations" does, with a far higher threshold. So the two share a measurement. A switch runs that at the *strictest* query's sampling probability,
and protects it up to the *widest* envelope. Admission charged the larger of the two queries' own costs, so the newcomer was free, and so were the two increases of its envelope. The most expensive measurement of all was then
inside its envelope at three times the traffic. Switches could no longer thin it, and degraded some 80 other queries instead.

[We had seen the same signature before](store-then-ask.md), blamed the growth of shares' envelopes, and stopped all growth while an uplink was over half used. That guess was wrong. Without the special case, the run above raised 123 envelopes in the storm's first epoch, with no harm.

| option | verdict |
| --- | --- |
| Let a switch thin a measurement down to what its queries inside their envelopes need | The best use of capacity, but it changes the throttle, the tuner and the sums' budgets. Not built |
| Share only between envelopes of like size | It needs a tolerance, and 3% of "over 2,000 destinations" is already twice the newcomer's own cost |
| **Charge the strictest query at the widest envelope, and give a newcomer its own measurement when that is cheaper** | Built. The choice travels through the log as `own_measurement` |

## "0 of 1,000,000 free"

The reserve for cheap queries was whatever lay between the *estimate* of the standing queries and the limit. That estimate is made again every epoch, and moves by several percent: a storm changes the busiest switch,
removes the discount for unused uplink, and is followed by queries with envelopes of three times the size. One switch over 100% then refused everything. After a storm, the capacity study refused 80 of 300 arrivals on `wide` and about 80 on `kestrel` for uplink,
down to a query of 43 bytes. A cheap distinct count could also be refused by the limit on all distinct counts, which is the likely cause of `EnvelopeIT`'s one failure; we did not reproduce that failure.

A query that is admitted on the reserve is now marked (`from_reserve`), and only such queries count against it. The others fitted beside it when they came. If the estimate of them later passes the limit, the reserve
adds at most 4% to the excess. The first version let mid-sized distinct counts use up the reserve in calm traffic, so half of it now opens only when a budget is overfull.

In the same study no query was then refused for an uplink with nothing free, and in the storm only those that needed over 2% of a budget. **After a storm on `kestrel`, 50 of 300 arrivals were still refused for counters,** as the storm's large envelopes
stay until their queries leave.

## How many fit

With [the new packing of pairs](distinct-counts.md), the model was 17 to 19% above what distinct counts sent. It now allows for coupons that are sent as sets, and is 4 to 16% above at the fullest switches of `wide` and `kestrel`.
With all 500 installed by force, at twice the traffic, `kestrel`'s busiest switches sent 910 to 1,140 kB and 498 to 500 answers were `ok`. On `wide` they were throttled at 1,000 to 1,100 kB, and 492 to 498 were. So it would be untrue to admit all.

We then tried 15 rules for a distinct count that arrives when such counts hold half of an uplink. The table has the range of queries admitted, and of those standing after ten minutes of churn, on four seeds of `wide` and three of `kestrel`:

| it may take | `wide` | `kestrel` |
| --- | --- | --- |
| anything that is free | 496-497; 492-495 | 490-492; 494-497 |
| the geometric mean of what the sums will leave and 0.4% of the uplink, as before | 495-496; 494-495 | 496; 494-496 |
| 15% of what is free | 494-495; 494-495 | 495-497; 494-496 |
| 4% of the uplink, and half of what is free | 496-497; 495-496 | 495-497; 494-497 |
| **3%, and half of what is free** | **495-496; 494-496** | **495-497; 494-497** |

We first chose 4%, and it did not hold up: on three new seeds of `wide`, with a snapshot of only two epochs, it admitted 486 to 489 and refused small sums at the end. There 3% admitted 494 or 495.
The flat rule replaced a class with three fitted constants. The limit on all distinct counts rose with a switch's pairs from 70% to 87%; a flat 87% admitted as many on these seeds, and 3 to 7 fewer on 25 switches.

Those runs had three epochs of full samples. `highwater lab study capacity --workload W --unchecked` has two, of which the first is small, and admits fewer. These first runs had the 4% rule, and the whole reserve open:

| W | admitted | after churn | `ok` at twice the traffic | fewest in the storm | degraded inside an envelope |
| --- | ---: | ---: | --- | ---: | --- |
| `wide,seed=8101` | 490 | 495 | all | 481 | none |
| `wide,seed=8102` | 492 | 494 | all | 478 | none |
| `wide,seed=8103` | 493 | 494 | all | 479 | **one** distinct count, in the storm: it kept 53% of its pairs, not 58% |
| `kestrel,seed=8101` | 494 | 496 | all | 490 | none |

With the final rules, at 866741f3:

| W | admitted | after churn | `ok` at twice the traffic | fewest in the storm | degraded inside an envelope |
| --- | ---: | ---: | --- | ---: | --- |
| `wide,seed=8101` | 488 | 494 | all | 481 | none |
| `wide,seed=8102` | 495 | 493 | all | 478 | none |
| `wide,seed=8103` | 494 | 493 | all | 482 | none |
| `kestrel,seed=8102` | 496 | 495 | all | 489 | none |

So `wide` also misses the 495 after churn. On seed 8101 the study admits 6 fewer than the harness did, and we did not find out why.

On `wide` the storm's first epoch had 85% `ok`, against 89% on another seed before. On `kestrel` one switch sent 1,013 kB at twice the traffic, where the highest reservation was 868: once a table is short of counters, early reports rise in a step that the model does not have.

## Reserved against used on `backbone`

Single switches had needed 1.29 times their reserved counters at twice the traffic. Most of that was a fault: the *rest* of the traffic was given its headroom again on top of today's, so a share of the total
looked cheaper just when traffic was high. The remainder is in the measure. A table and its filters grow into whatever counters are free, so what a switch holds says little of what it needs.
`highwater lab study reservations --workload backbone,seed=S` therefore ends with each switch limited to its reserved counters. The table has the highest ratio of any switch's use to its own reservation:

| seed | as admitted: counters, uplink | at 1.9 times the traffic | the same, limited to its reserved counters | answers not `ok` |
| --- | --- | --- | --- | ---: |
| 8101 | **1.20**, 0.64 | 0.87, 0.77 | 0.96, 0.87 | 0 |
| 8102 | **1.07**, 0.64 | **1.10**, 0.86 | 0.86, **1.10** | 0 |
| 8103 | 0.90, 0.56 | 0.81, 0.83 | 0.85, 0.88 | 0 |

At 1.9 times the traffic, 1 to 11 queries were outside their envelope. **So the target, that no switch uses more than was reserved, is met on one seed of three,** though no answer depended on the excess.

A light switch is charged fewer counters than it could use, since it can report early, and that is where the uplink can pass its reservation. Without the discount no ratio passed 0.91 at 1.9 times the traffic, but `demo` admitted 359 of the mix and not 470. A floor of a half under the discount changed little. Both were dropped.

## Admission's own processor time

On `kestrel` the admission thread took 1.4 to 2.3 core-seconds an epoch, and on `growth` up to 3.9. It checked every sampled row for outliers ten times a second, and costed every query at every switch.

Outliers are now looked for only when the snapshot is refreshed, and polling rests for fifty times its own work. A fleet of over 256 switches is costed at a few hundred *places* (`SwitchGroups`): the fullest switches alone, and the others in groups of like size.
We rejected costing only the busiest switches, since queries with a narrow filter can fill a light one. The first version scaled a group's reports by its bytes, and came out a tenth too low; it now goes by records.

| on 4 cores of a loaded 32-core VM | before | after |
| --- | --- | --- |
| a refresh of `wide` or `kestrel`, 490 queries | 0.56 to 1.1 s | 0.3 to 0.5 s |
| an assessment there: median, p99 | 3 to 8 ms, 10 to 74 ms | 0.5 to 1.4 ms, 5 to 28 ms |
| a refresh of `growth`, 1,990 queries | not measured | 1.3 to 1.6 s, every third epoch |
| an assessment there | not measured | 1.2 to 2.7 ms, 9 ms |

The same queries were admitted, within one. What remains is mostly the passes over the sample, which do not depend on the fleet's size.

On real processes, `highwater lab bench --switches 600 --switches-per-process 300 --epochs 12 --warm-up 4` on one 8-core VM replied to the churn's arrivals within 126 ms. With the 500 of the mix arriving from 196 clients at once,
the p99 was **290 ms,** against a target of 200. It admitted 383, so the run counts as failed, and every answer was `ok`. The full `wide` was not timed.

The module now has more named constants than before, 126 against 118: the groups and the turnover of flows brought more than the cap on distinct counts took away.
