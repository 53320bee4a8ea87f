# Why fewer answers were `ok` in a storm

**Outcome.** With the seed that showed it, most of the fall came from counters that the busiest switches set aside for helper threads which they did not need. Flow records now start helpers at twice the rate that packets do. The storm's first epoch has not recovered, and its cause is not found.

## The problem

In the recorded storm on `kestrel`, 98.5% of the answers were `ok` at `0f1b7579`, and 96.4% at `2fe60105`. Nobody had noticed which change did that.

A recording takes minutes on 32 cores. `lab study storm --workload kestrel,seed=771203 --one-in 80` takes a minute on four, and shows the same fall. It makes the fall look larger, since each of its 50 switches stands for 80.

## What was tried

Each suspect was switched off by itself at `657c2464`. The figures are the answers that are `ok`, of 497. Many sums end within a tenth of their epsilon, so any change moves the count by about three.

| | the storm's first epoch | its second |
| --- | ---: | ---: |
| `0f1b7579` | 487 | 482 |
| `657c2464` | 480 | 469 |
| early reports without regard to a [prompt seal](prompt-seals.md) | 479 | 473 |
| closing reports without regard to it | 480 | 472 |
| pairs without regard to it | 480 | 469 |
| the flow cache ends whenever a filter grows, as before K-43 | 482 | 476 |
| that, and neither rule for sums' prompt seals | 481 | 472 |
| no sampling in passing for absolute thresholds | 480 | 471 |
| **no counters for helpers** | 480 | **485** |
| that, and the flow cache goes on only if it would last 2.5 s | 482 | 486 |

Our first guess was the prompt seals, which give up accuracy on purpose, and our second the flow cache. Both were wrong. The clue was in the table from the start: the most counters that a switch needed had risen from 70,633 to 72,740, which is about the 2,048 of the helpers.

A switch started its helpers at 3 million records an epoch. The busiest switches of this storm have 3.0 to 3.9 million, and are the only ones that run out of counters. They gave up 3% of their counters, with their core about a quarter busy.
One such switch that doubles a sum's error is enough to degrade the answer, where the traffic is 1.3 times an absolute threshold's envelope.

## The fix

`TrafficStats.needsHelpers` asks for 6 million flow records, and still for 3 million single packets. A packet costs far fewer counters than a flow record, and a capture cannot wait. Admission uses the same rule, so it counts on no helper that will not start.
Starting helpers by the measured time would be more exact, but admission could then not know of them, and virtual time has no clock to measure by.

With a new seed, 604211, and one switch in 40, the counts went from 491 and 478 to 491 and 481. So the gain depends on how many of the busiest are near their limit. The whole storm has not been recorded again.

Switches that share a process never had helpers, so they never had this loss. It was in recordings, and in a switch that has its process to itself. The last row's rule for the cache gained little, put the last seal at 856 ms instead of 623, and was not kept.
