# Traffic that is a function of its seed

Measured on a 32-core AMD EPYC VM, shared with other work.

## The problem

`wide` plays 16 million records a second on the machine that also runs the system, and `kestrel` 200 million. Trace files
for one run of 300 epochs would be terabytes. The oracle must still see exactly what the switches saw, afterwards, for any
epoch and any set of contributors. And a switch process has 96 MB in all.

## Options

- **Trace files.** Kept for small runs (`lab generate`), and ruled out for long ones by the arithmetic above.
- **A table of live flows at each switch**, with arrivals and departures. Not built: epoch 300 would need the 299 before it, and
  a million flows do not fit beside the switch.
- **No state at all.** Record `i` of an epoch hashes to a *slot*, a slot and the epoch give a *generation*, and those hash to
  everything that a flow is. Flows last because a generation lasts 1 to 32 epochs. Chosen. Skipping ahead is one multiplication.

## The number of address pairs

Every slot gets one record an epoch, and the rest fall on slots by Zipf's law. So the number of flows is exact. But popular
sources meet popular destinations twice, and there are fewer pairs than flows. Our first correction was a guess, and too
large. The second is fitted:

| records an epoch | records to a pair, first guess | fitted | wanted |
| ---: | ---: | ---: | ---: |
| 3,700 | 4.85 | 4.98 | 5 |
| 84,000 | 4.70 | 4.99 | 5 |
| 580,000 | 4.59 | 5.05 | 5 |
| 60 million (`dense`) | 50.8 | 59.5 | 60 |

## Speed

One thread generating `dense`, in nanoseconds a record. The machine's other load moved these by half.

| version | ns |
| --- | ---: |
| one branch-free method that does everything for a record | 44 to 68 |
| seven short loops over a batch, a cheaper hash, and a direct table for hosts | 21 to 42 |

We had hoped for under 20, and expected the first version to get there because it had no branches. We did not separate the
three changes of the second. At 25 ns, generating costs `wide` 0.4 of a core and a `dense` switch 0.3, and that is counted in the
switches' CPU time.

## The mix's thresholds

A threshold that never fires makes a query's answers trivially right, and one that scales with the seed would make runs
incomparable. So customers keep their sizes under every seed, and only their hot networks move. Absolute thresholds come from
a formula for the largest key (`Expectation`), times 0.25 to 0.9. The oracle then found a key above the threshold for:

| workload | unfiltered | customers | services | distinct |
| --- | ---: | ---: | ---: | ---: |
| `wide,seed=1`, one epoch | 46 of 59 | 220 of 240 | 114 of 120 | 79 of 79 |
| `wide,seed=2,switches=200`, three epochs | 49 | 240 | 120 | 79 |
| `demo,seed=2`, ten epochs | 59 | 230 | 120 | 76 |

The two example queries are left out of the counts. The mix was fixed before the system first ran.

## What went wrong

The small test of the proportional attack once reported that the attack was "not listed", with no wrong answer. The oracle
showed that the attack was the one at fault: on 16 uneven switches, three in four can carry under half of the traffic, and with
that seed it averaged 0.94 times the threshold where 1.5 was meant. Over five seeds it was 1.42 to 1.44 on all of `wide` with the other
planted traffic beside it. The test now uses equal switches, where it was 1.36 to 1.49 over 500 epochs.
