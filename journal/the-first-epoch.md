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
