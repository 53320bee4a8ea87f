# Chosen thresholds, ranks and totals

## The problem

A trial as an operator, on 8 sFlow routers at 1 in 4,096, had the first queries of the README and of two guides refused. A query needed a threshold and an epsilon, and nobody can guess which pair fits.
The trial repeated here, at 1.17 Tbps, refused 5 of the 8 sums that it took from those pages and the tutorial. For example, 10 Gbps needed an epsilon of 0.25, where the pages asked for 0.15 or 0.2.

## The design

A `QueryRequest` is a query with two flags for what was left out. `QueryChoice` fills those in by trying round values with the same `AdmissionCheck` that decides, and the result is then assessed and saved like any query.
So the log, the plan and the switches know nothing of choices. A retry gets its first 201 by the digest of its body, which was already kept, even if another attempt chose otherwise.

| question | choice | what lost, and why (by reasoning, unless a run is named) |
| --- | --- | --- |
| A share or an absolute threshold? | Absolute, once traffic has been seen. | A share of the matching traffic needs no estimate, and keeps its cost as traffic grows. But on samples it degrades when traffic falls, and over a window it is priced by its first epoch. It is used where fewer than 50 sampled rows match. |
| Search epsilon too, if both are left out? | No: 0.25. | Cost and a key's error both follow epsilon times the threshold. For one product, the widest useful epsilon lists the most keys. One search is also enough. |
| Round bytes, or a round rate? | A round rate. | The first build chose 2.5 GB for 30 s, which reads as `2.5G` beside other queries' `4 Gbps`. |
| Remember that a value was chosen? | No. | `query apply` only needs to know whether the standing query could have come from the file. So it cannot see that a threshold was deleted from the file, which needs `query edit --threshold auto`. |
| `EARLY` without a threshold? | A 400. | Without traffic the choice is a share, which gives no notices. |

## How much a choice may take

The test network has 16 switches with 200,000 records an epoch each, and every query filters a tenth of them. There the useful threshold, 0.5% at an epsilon of 0.25, takes 4 to 6% of a switch's counters. My guess had been 1 to 2%.

| rule | result |
| --- | --- |
| Take the useful threshold whenever it fits, and otherwise near the lowest that does. | About 30 queries filled the counters. The next ones were admitted with thresholds that rose to ten times their whole traffic, and the 79th was refused. |
| Take it while a quarter of each budget stays free. Then take 2% times the square of what is free, up to a threshold of 10%, and then refuse. | 100 queries were admitted, each below 10% of its traffic. They held 95% of the counters, and an ordinary query still fitted. But it broke the promised ceiling from the 16th query on, and made the overview swing ([Q-1301](bugs/Q-1301-chosen-threshold-above-its-ceiling.md), [Q-1302](bugs/Q-1302-overview-edited-back-and-forth.md)). |
| Take it whenever it fits. Otherwise take near the lowest that does, up to a threshold of 10%, and then refuse. | Over 20 are admitted, and none is above the ceiling while that fits. This is the rule. |

So a cluster still holds far fewer fine lists than coarse alarms. The ceiling matters more than the count: a threshold above the traffic is admitted, lists nothing, and looks like a quiet network.

A cost that no threshold changes, such as a long filter's entries, is subtracted first. Otherwise such a query would be small at no value.
The free part is read from what standing queries hold, and not from what this query may take, since a fast link allows one query only about 1.5% of its free processor.

## Time

One coordinator shared four cores of a busy machine with 8 sFlow routers at 850 Gbps and a browser test. 500 queries stood. Each figure is the median of 15 requests through the API.

| request | threshold given | threshold chosen |
| --- | ---: | ---: |
| explain, two rounds | 5 and 5 ms | 6 and 4 ms |
| submit, until the 201 | 47 ms | 44 ms |

An earlier run with 432 queries gave 11 and 9 ms against 12 and 14 ms, and 96 against 123 ms. A batch of 322 chosen queries took 1.7 s. The trials reuse the filter's look-ups, so a search costs about what noise does. A fleet of thousands was not timed.

## Ranks and totals

Ranks follow from the intervals, so they cost no delta. They are computed once, where the answer is built, and not when it is written: an answer that was stored before must never gain a field.

I expected an empty key to need work in the switch and the merge. It needed none, since `dst_ip/0` already packed into no bytes. Only names did: alerts, tables and metrics call the key `total`, and it begins no incident, for it has no target.

Making every clause optional spoilt ten of the parser's messages, which then expected only `;` or the end. Moving the terminator into the query's rule brought them back.

## Lines of product code

| change | added | removed |
| --- | ---: | ---: |
| a sealed `Threshold`, with its tests | 347 | 192 |
| ranks, with the oracle's check | 158 | 7 |
| choices and totals | 757 | 208 |
