# Choices, ranks, totals and the overview, from outside

A model that had not written the code wrote a checker from the contract alone. It made IPFIX traces for 6 switches, with heavy-tailed sizes, exact ties and filters that match little or nothing, and counted them itself.
The cluster had 3 coordinators and four cores of a shared machine, whose load was 35 to 82.

Each run held about 95 queries: JSON and text, windows, limits, totals of sums and of distinct counts, a batch of 60, edits with null, and retries on another coordinator. The leader was killed and restarted, and a switch was paused for 9 s.
The runs with three sites, 90 ms apart, also began idle, restarted a switch by its `command`, and cut and healed the network.

| run | answers, all `ok` | ranks | wrong bounds or ranks | choices above 0.5% | overview's highest version |
| --- | ---: | ---: | ---: | ---: | ---: |
| one site | 781 | 6,313 | 0 | 3 | 1 |
| three sites | 2,158 | 15,109 | 0 | 40 | 8 |
| three sites, after `23f36d35` | 1,972 | 16,109 | 0 | 0 | 1 |

The finds are [Q-1301](../bugs/Q-1301-chosen-threshold-above-its-ceiling.md) and [Q-1302](../bugs/Q-1302-overview-edited-back-and-forth.md). No epoch lacked an answer, and 14 malformed requests each got a 400 that named a field. The checker read answers afterwards, so it did not time their arrival.

## The overview

Three requests at once, one on each coordinator, made one set of queries. A request just after the leader was killed got a 200. After a restore the cluster knew the overview as its own, and could turn it off and on.

The demo's page was full when it was looked at, after 55 s, and did not scroll sideways at 1,280 or 390 px. Its rows are not in the order of the latest value, which is the only one that they show.

## The leader's look

Choosing and assessing seven queries was timed in admission alone, on 4,000 switches with 500 standing queries, at a load of about 35. The other 493 differed only in their thresholds. Each switch's traffic varied by 10% between looks.

| input | ten looks | largest change of a choice, where 3 times causes an edit |
| --- | ---: | ---: |
| every record | 23 to 55 ms | 1.25 times |
| 1 in 4,096 | 105 to 156 ms | none |

A look begins after the answers' deadline, 2 s before the next close, on a thread that makes no answers.

## Not run

Real sampled routers, a flood, and quotas on real processes. The charge of quotas by whole epochs was only read, and its unit test run.
