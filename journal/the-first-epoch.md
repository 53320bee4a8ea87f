# The first epoch of a cold cluster

**Outcome: partly traced, and not shown to be fixed.** In each late first epoch that we read step by step, switches had changed homes and were sending their reports again. We have no run of today's code on a quiet machine.

## The problem

At `b6d5107d` the first epoch after the mix [lacked 129 to 215 switches and took 3.0 to 3.7 s](runs/after-the-earlier-sort.md). With real switches on many machines it [took 3.2 s](where-the-time-goes.md#the-second-run). We expected cold code in the merge.

## With real switches

In the second run, one link to one coordinator was late for 180 ms, 360 ms before the first close. That coordinator left the view, and about 650 of its 700 switches moved to its neighbour.
Their last seal had been made at 422 ms and was read at 1,702. The merge was then requested again, and took 1.4 s. With no guesses it had two more trips, and its steps came about 100 ms apart while the machines waited for half of the time.
In a later run a coordinator left the view 670 ms before the first close. Its host withheld over half of its time, before that epoch as in it.

## Recorded

These are runs of three epochs of the command in the first link, at `ef18d310` and then `40c16fde`. They had 27 cores of a machine that other work kept at a load of 40 to 85, so their times say little.

| players' compiler | first epoch, ms | its switches | the last seals |
| --- | ---: | ---: | --- |
| waits for 100,000 calls, as in the lab today | 1,983 | 4,000 | were read by 670 ms, and nobody moved |
| has the default | 3,900 | 4,000 | about 100 were made by 300 ms and read at other homes, at up to 2,600 |
| waits for 100,000 calls | 5,405 | 3,998 | one aggregator fell behind, and lost its switches |

Processor time is steadier. This is the first of those runs, in CPU-seconds from an epoch's start until 1 s after its close:

| | first epoch | third |
| --- | ---: | ---: |
| the coordinators' workers, which decode and merge | 11.7 | 14.1 |
| their threads for reports | 5.8 | 5.6 |
| their optimising compilers | 17.1 | 11.4 |
| the players | 19.4 | 12.4 |

So **cold code costs the workers no extra processor time.** The existing warm-up covers them. The excess is the compilers', which are mostly at work on ingest, Protocol Buffers, the peers' messages and the tuner, and the players', who have no warm-up.

## What was not built

| option | why not |
| --- | --- |
| A longer warm-up of the merge, on the real plan | The workers are no slower in the first epoch |
| Growing the pool before the first reports | The threads that would pay for new memory take no more time in the first epoch |
| Warming ingest and the tuner on made-up switches | It is the next thing to try, since it would move the compilers' 6 s. It needs a second `ReportNode` with a log of its own |

## What is left to show

`b6d5107d` had [higher thresholds for the compiler](short-of-processors.md#the-coordinators-thresholds-were-taken-back), in coordinators and in players. They left ingest unoptimised for longer, which makes them our suspect for the regression. Coordinators have had the default again since `091a7f3a`.
Three pairs of runs with and without them, on a quiet machine, would settle that. Players now note when they seal, so `lab timeline` tells a late seal from one that is read late.

## Three later findings

They are from the first epoch of 4,000 real switches in three sites, which took 2,245 ms.

**A slow link** cost about 300 ms, and [is fixed](warm-links.md#the-padding-spoilt-the-first-epoch).

**New memory** was 39% of the workers' samples. That is the reserve's growth, which ran mostly in the second before and the second after each close, for eight epochs, while a lagging switch kept them all open.
It grew by 4 MB a tick, and only when every worker was idle, so it fell behind between closes and became urgent at the next. It now grows on a quarter of the workers between closes, and around a close only if it is about to run out.
In the first merge itself it took about half a core of eight, so it explains little of that epoch. The gain was not measured. Touching the whole pool at the start would cost every small cluster gigabytes.

**Streams that were 700 to 1,000 ms late** were blamed on followers, but the leader's own was as late, and the quickest was a follower's. It was the one in the observer's site.
The observer read all 495 queries, 1 MB an epoch, from each coordinator, and its four connections to other sites delivered about 80 kB a round trip while they were new. The later 60 to 90 ms are the way to the observer, and for one site the commit's notice too.
A toy with no Highwater in it took 689, 207 and 186 ms for three such bursts on a new connection of 90 ms, and 577, 108 and 93 with packets of 1,500 bytes.
The benchmark's 200 streams were all on the coordinator in their own site, as `CoordinatorOrder` chooses, and did not see it. Nothing was changed. A client with no coordinator in its site, which follows hundreds of queries, pays this once on each connection. Compressing streams would save about two round trips of it.

Guessed sketches for a whole new mix were not built. They would save two trips only if every guess of a group suited, and would send up to 32 MB.
