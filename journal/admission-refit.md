# Admission, refitted

## Cancelled capacity did not always come back

`ScenariosIT` failed once in CI with "82.1% of it; 37 of 94 fitted again". Its traffic is generated from the seed and the epoch's number, so every run has other traffic.
The same scenario in virtual time, started at 60 different epochs, failed 5 times.

Two guesses were wrong. Cancelled queries were not held for their last epochs, and growing envelopes took next to nothing.
The cause was that every standing query was priced again from each new sample. A customer's filter matches a handful of sampled records, so its price can move severalfold.
The same 25 queries held 7,415 counters before the greedy ones came and 11,864 after they left, while the switch's real use stayed at 7,260 to 7,280.
One greedy sum takes 11,611 counters, and no longer fitted. Once such a query was out, later refusals also named the wrong budget: the uplink, which was short only because it stood in for counters.

A standing query now holds the reservation that was saved with it. A new sample only says how that is spread over the switches, unless the price has moved more than fourfold.
A larger envelope carries its own reservation through the log. What switches really use beyond the newest price still corrects the total.
The price of this is that a real rise of under fourfold inside an envelope, as from more varied keys, is taken for noise, and later queries can be given that room.

| | histories | failed the check | counters of the 25 queries, after against before |
| --- | ---: | ---: | --- |
| priced from each sample | 60 | 5 | -32% to +60% |
| held at their reservations | 400 | 0 | within 1% in nine of ten; -22% to +14% in all |

`ChurnThenGreedTest` plays the five histories that failed. `ReservationIT` submits what `explain` has just said would fit, as `EnvelopeIT` did, so it needs the price of one new query to hold for a few milliseconds.

## A few distinct counts took everything

Costs differ a thousandfold. On `carrier`, the four most expensive distinct counts take 68, 43, 28 and 24% of a full link's uplink, and the cheapest 400 queries under 1% each.
The second is the customer's own example, and comes second in the mix. The third comes 22nd. Nothing admitted is taken back, so this is an online knapsack.

| rule | why not, or what it does |
| --- | --- |
| the old one: counts may hold 87% of an uplink, and each at most 3% once they hold half | On `carrier` the first two take 71%. It says nothing of the merge, which binds on `full` |
| a cap of 6% for each count | refuses the example everywhere |
| expensive counts may hold half together | `wide` and `kestrel` could never take all 500, however few bytes a pair took |
| **leave room for the queries that are still expected** (`QueryAllowance`) | strict while few stand, and no limit at 500. One count may take most of a switch |

The first three were judged from the queries' prices, and only the first and last were built. Two versions of the last were taken back:

- It first applied to sums too (`b9b455ad`). Users could then no longer fill a switch with sums, `InsideEnvelopeTest` failed, and `ScenariosIT` took 47 epochs to fill its switch with 127 small counts.
- The one large count was first the only one over a tenth of a budget. A count of 9% could then be refused where one of 11% fitted. Now any count may be large while counts hold under a tenth.

A fast link's counters needed a stricter figure than the uplink, since sums take most of them. Applied to every switch, it refused one of the mix's first 50 on four light ones, and `StudiesTest` failed. With counts allowed 2, 4 and 8 times an even share, an early cost model admitted 431, 431 and 407 on `dense`, and 460, 455 and 455 on `carrier`. It is 3.
The other figures were chosen by arithmetic on the mix's prices at seed 1, and were not searched. The price is that a second large count is refused while room is free.

## A rare filter's envelope was mostly sampling error

On six full links a sampled flow stands for 1,400. The cheaper half of the distinct counts got envelopes of 3 to 10 times their true pairs, counted exactly at one link.
A larger sample does not fit a statistics message. So coordinators keep fast links' samples for two minutes (`SampleHistory`), and go by the recent ones alone if those have clearly more matches.

| `dense`, seed 2, each query priced alone | 3 epochs | 16 epochs |
| --- | ---: | ---: |
| filtered distinct counts, kB | 4,584 | 3,736 |
| service sums, counters by the old model | 53,300 | 37,600 |

All 80 counts' envelopes still covered that link, the tightest at 98%. The sums' were not checked again. A pair has four flows there, and admission assumes at most two, which is the largest error left.

On `carrier`, a filter's mean record weight was pooled over flow records and single packets, which put a full link's matching traffic up to 12 times too high. Weighing packets apart took the service sums from 73,000 counters to 44,000.

## A decision's cost

These are thread CPU times on three cores of a machine with a load of 45 to 60, over the 4,000 or 20,000 switches' real statistics. They vary by a third from run to run.

| | the mix, one after another | a refresh |
| --- | --- | --- |
| `kestrel`, before | 1.2 to 2.8 s | 1.0 to 1.1 s |
| estimating by place and not by switch, with an index of ports (`dd5a2d2a`) | 1.1 to 2.5 s | 1.0 to 1.2 s |
| carrying charges over, without that index | 1.2 to 2.7 s | 0.14 to 0.24 s, and 1 s once a minute |
| `growth`, before | 4.6 to 7.0 s | 1.0 to 2.2 s |
| `growth`, now | 5.6 s for 2,000 | 0.2 to 0.4 s, and 0.8 to 1.8 s once a minute |

The guess that passes over the fleet were the cost was wrong: it is reading 131,000 sampled rows out of order, for each filter. The gain came from not pricing standing queries again while a large fleet's traffic is steady.
The slowest single decision took 20 to 50 ms, or 190 ms in a cold JVM. Routine refreshes now begin 3 s after the close, since at 2 s they met a storm's merge.

## The costs of the new packet path

Sums on a fast link are priced by token buckets, with no margin of two for a small fleet. The processor's costs come from profiles of the new selection, scaled by judgement to a quiet core.
A switch costs the coordinators 1.5 ms an epoch, not 3, by arithmetic on its 19 messages.

| the mix, in its order | before | now | target | what refuses the rest | checked with real meters |
| --- | ---: | ---: | ---: | --- | --- |
| `wide` | 495 | 494 to 495 | 500 | the busiest uplink | seed 77, whole: 494 `ok` in one epoch, not recounted |
| `kestrel` | 472 | 487 | 500 | counters, then the uplink | no |
| `dense`, after 2 and 16 epochs of traffic | 145 | about 150 to 190; by counters alone, 325 and 374 | 460 | the processor | one link at 1.25 times the traffic, with nearly the same constants: none degraded of 337, 345 and 387 |
| `carrier` | 181 | 460; 295 on another seed | 485 | counters | one link: none degraded of 458, or of 483 at 1.25 times |
| `full` | 226 | 492 | 480 | listed keys, and the merge | no |
| `growth`, of 2,000 | 1,166 | 1,994 | | the merge | no |

The links' checks used the seeds that the constants were fitted on. They show that the switch degraded nothing, and merged no answers. With only a switch's very first statistics, `carrier` admitted 313.

**At full size both were worse** (`3d1644f6`, other seeds). Recorded `carrier` admitted 295. `dense` on real processes admitted 223, and its switches fell behind: 15 ns for a table update was too low. It is now 60, so the processor limits `dense` to about 150 to 190. So the table's figures for those two are what counters allow in virtual time, and no more.

**Spare uplink cannot stand in for a fast link's counters.** A few thousand short, it reports 1,200 kB in the first 750 ms where 300 would do for the epoch, and degrades dozens of sums. So there is a cliff, and the constants stay well back from it.

**A batch's first epoch decides `dense`.** A new sum has no last epoch to take a head start of slack from, and the pairs took the counters that sums had not needed before. `Meter` now counts new sums at their reservations.
Even so, 421 queries degraded 18 measurements in that epoch, and 434 degraded 52. `FAST_LINK_START_PEAK` pays for that, and without it 431 fit. That the missing head start is the cause is inferred from the code.

**`carrier` takes 483** if `FAST_LINK_COUNTERS_EACH` is 0.075. At the full headroom nothing was degraded, but the link sent 900 to 1,120 kB against 850 reserved, so it was already at the cliff. That was not kept.
Sampling coarsely from 200,000 updates would halve the work of an epoch's start there, and admit 417.

**500 on `wide` needs fewer bytes a pair.** Forced to run all 80 counts at twice the traffic, its busiest switch sent 926 kB, and the sums need over 100.
