# 4,000 real switches on one schedule

## The questions

Players on one machine lack what made a real fleet slow: starved machines, and bursts on links between sites. So only [the same 46 machines](real-fleet-traced.md) can say:

1. What are the calm, storm and cold waits after [the new schedule](../one-schedule.md) and the changes beside it, phase by phase?
2. Do stalls, kills, an emptied disk, a site's cut and a loss of power keep the deadline and the switches?
3. Is any report lost, any answer wrong or any revision degraded, and how long does each backlog take?

## Method

One run of `e5328838`, for about 133 core-hours, laid out and traced as the last one, with the seed 906241. Switch 3,999 was dead, and 3,998 sealed a minute late. 497 queries were admitted, and churned. Refusals in the faults shrank the mix to about 410.
The hosts withheld less time than in the last run, which accounts for some of the gain. Later commits changed which of two merges wins a race, and when held answers leave. They have not run on these machines.

A wait is until an epoch's last answer was first read, on any of the five coordinators' streams. Those gave the same 114,898 answers and revisions, none twice. No answer was missing or found wrong, but **only ten were counted exactly**. The rest were checked for their form.

## Waits

| epochs | what happened | median, ms | slowest | late | fewest of 3,998 switches |
| --- | --- | ---: | ---: | ---: | ---: |
| 4 | the first with the mix | | 1,747 | 0 | 3,992 |
| 7 to 26 | calm | 622 | 854 | 0 | 3,998 |
| 27 to 38 | a storm of three times the traffic | 2,088 | 2,466 | 0 | 3,993 |
| 39 to 46 | the storm, with the leader and another killed | 1,835 | **3,089** | 1 | 3,707 |
| 53 to 61 | one coordinator stalled for 1 s, from 0 to 1,000 ms after each close | 2,321 | **3,150** | 1 | **2,573** once, and otherwise 3,998 |
| 63 | the leader stalled for 4 s | | 2,994 | 0 | 3,705 |
| 69 | one coordinator lost power | | **3,099** | 1 | 3,779 |
| 76 | one came back with an empty disk | | 2,936 | 0 | 3,904 |
| 82 to 86 | a site was cut off | 822 | 1,133 | 0 | 2,598: those of the other sites |
| 87 to 89 | it returned | 2,247 | **3,067** | 1 | 2,598, and then 3,978 |
| 102 to 110 | all five lost power | | **25,386** | 4 | **0** to 1,471 in five epochs, and all again from 111 |

The first epoch's wait is that of one stream. The other four gave it after 2,576 to 3,059 ms, and we did not find whether the coordinators or the cold client were slow. Submissions took 710 ms at the median, and 19 s at the p99, which includes the outages.

## Where the time goes

The limit is 480 ms, and the columns are [as before](real-fleet-traced.md#where-the-time-goes). **The calm wait is 1.3 times the limit,** and was 1.9 times.

| calm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 13 | 35 | 132 | 64% | 14% | 0% | 8% | 14% |
| seal read | 33 | 85 | 198 | 50% | 25% | 0% | 6% | 19% |
| declared | 177 | 223 | 242 | 31% | 20% | 0% | 4% | 44% |
| sketched | 191 | 248 | 261 | 31% | 19% | 0% | 4% | 46% |
| candidates named | 290 | 303 | 307 | 37% | 19% | 0% | 4% | 41% |
| counted | 352 | 381 | 386 | 29% | 17% | 0% | 4% | 50% |
| totalled | 418 | 427 | 430 | 37% | 16% | 0% | 3% | 44% |
| committed | 532 | 542 | 549 | 25% | 15% | 0% | 3% | 57% |

| storm phase | half | 90% | last | computing | kernel and network | disk | withheld | waiting |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| sealed, at the switch | 16 | 38 | 1,176 | 66% | 15% | 0% | 7% | 12% |
| seal read | 49 | 140 | 1,881 | 45% | 26% | 0% | 4% | 24% |
| declared | 1,151 | 1,684 | 1,688 | 21% | 18% | 0% | 4% | 57% |
| sketched | 1,188 | 1,690 | 1,695 | 33% | 17% | 0% | 3% | 47% |
| candidates named | 1,723 | 1,740 | 1,742 | 34% | 18% | 0% | 5% | 43% |
| counted | 1,787 | 1,804 | 1,809 | 34% | 17% | 0% | 4% | 44% |
| totalled | 1,825 | 1,851 | 1,862 | 31% | 16% | 1% | 4% | 48% |
| committed | 1,961 | 1,968 | 2,009 | 24% | 15% | 1% | 4% | 57% |

**The storm is no quicker than it was.** Nine seals in ten are read by 140 ms, and the merge takes about 330 ms from its release. The rest is a wait for about seven switches, the busiest and the most starved. They have 139 to 260 kB left after the close, which takes up to a second at 2 Mbps, and they do arrive by the cutoff.
So 1,400 ms needs either smaller closing bursts at those switches, or first answers without them. The second would leave the busiest traffic out of a storm's answers, and we did not choose it.

## Reports and revisions

No switch dropped a report. Every last revision has all 3,999 switches, except those of queries that began during the cut, and three epochs of one query ([V-5201](../bugs/V-5201-a-query-begun-after-a-power-cut.md)).
Of 56,706 answers, 56,331 were `ok` at first and 56,602 at last. Seven went from `ok` to `degraded`, and 1,411 revisions on the way were extensions ([V-3003](../bugs/V-3003-revisions-degraded-by-dropped-reports.md)).

**The backlog is far too slow.** The cut's epochs were whole after about 450 s. The lagging switch's revisions took 67 s while it was calm and up to 515 s later, and the last of them came only once the queries were being cancelled.
These machines' disks left about 1.6 GB for open epochs, which is three epochs of the whole fleet, and one coordinator evicted 15 times. How much of the delay is due to that was not traced.
