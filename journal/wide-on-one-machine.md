# Fitting `wide` on one machine

## The problem

With 430 to 500 queries, 4,000 switches, their generators and 3 coordinators collapsed on an otherwise idle 32-core AMD EPYC VM:
most answers had no contributor. `highwater lab bench --headroom 1 --epochs 12 --warm-up 6` showed it, with each thread's CPU time
from `/proc` and a flight recording of one process of each kind. One run each.

| cause | evidence | change |
| --- | --- | --- |
| Sixteen JVMs compiled the same code | each compiler thread had used 51 s in the first two minutes, and was still at it | four processes of 1,000 switches |
| A fleet that is behind had no gates | a switch told its progress only once it had caught up, so nobody's gates rose, and a record cost 1.7 µs, two thirds of it in the table of sums | progress goes out while behind; a switch that opens an epoch a second late presumes a fifth of the last epoch's traffic |
| Coordinators' heaps grew inside pauses | collector threads had spent 74 s in the kernel, touching new pages; the leader lost its term | the lab lets a large heap grow only for want of room |

| | before | after |
| --- | --- | --- |
| admitted | 430 | 442 |
| switches contributing | 0.6% | 97.6%; 100% in the last epochs |
| switch CPU an epoch | 135 s, all that they could get | 90 s; 75 s in the last epoch |
| a coordinator's resident memory | 10.8 GB | 4.9 GB |

The three changes were made together, so their parts are not known.

## Wrong guess

Coordinators already sent a late switch the tuning of its own epoch, and I took that for enough. It is, for one late switch. When all are
late, there is nothing to make the tuning from.

Presuming a fifth can be wrong: a late switch whose network's traffic has just fallen further gates too coarsely, and the answer is
degraded and says so. A switch that is on time presumes nothing.

## What is left

Over 300 epochs at `26e776e` the median wait was 486 ms, but the p99 1,778. The slow epochs come in stretches, in which the same work takes a fifth more CPU and a
busy switch runs into the cutoff. That was [traced later](the-close.md) to a thread with two busy switches. A storm of three times the traffic is more than the
machine can measure in time.
