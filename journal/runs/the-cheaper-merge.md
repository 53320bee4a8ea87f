# Storms before and after the cheaper merge

`0f1b7579` and `7591e27e`, alternately, on one idle 32-core AMD EPYC VM. Every run passed, with no wrong or missing answer. There was no time for three runs of each.
Recorded answers were compared with their recording, and not counted exactly. The players of recordings differ between the two commits too. [Earlier runs](the-redesigned-paths.md) lead up to the first.

| load | commit | admitted | `ok` | fewest switches | wait: median; slowest | CPU an epoch | the batch of 500 |
| --- | --- | ---: | ---: | ---: | --- | ---: | ---: |
| recorded `kestrel` storm, two of five killed, new seed 915377 | before | 488 | 99.2% | 100% | 942; 1,963 ms | 55 s | 1.6 s |
| | before | 488 | 99.2% | 100% | 872; 1,812 ms | 55 s | 1.5 s |
| | after | 489 | 98.6% | 100% | 458; 1,227 ms | 47 s | 2.2 s |
| `storm-up` with real switches, seed 774013 | before | 497 | 100% | 98.4% | 309; 2,151 ms | 23 s | 3.0 s |
| | after | 498 | 99.98% | 98.3% | 249; 1,988 ms | 17 s | 5.5 s |

The gains have costs: a few more answers are `degraded`, and [the batch](../where-a-submission-waits.md) is slower.
With real switches both commits lack a fifth of the traffic, since the generators share the machine. A commit in between failed that run, with 78% of the switches, and why is unknown.

## Targets that are missed

| what | measured | target | more |
| --- | --- | --- | --- |
| calm `kestrel` | 406 ms, 24 CPU-seconds | 250 ms, 18 | [the merge](../merge-cost.md) |
| calm `wide` | 145 to 158 ms, 10 to 12 | 150 ms, 9 | the same |
| `growth` | collapses | 500 ms | [the fleet](../twenty-thousand-switches.md) |
| admitted on `wide`; `kestrel` | 498; 487 to 497 | 500 | [the last queries](../the-last-four-queries.md) |
| admitted on `dense` | 333 to 435; today's price was not run | 460 | [look-ups](../looking-up-on-any-thread.md) |
| one core; two | 8.5 to 10.6; 12 to 17.5 million packets a second | 12; 33 | the same |

## CI

The first of two full runs failed in three jobs: two did not know a refusal's message, and `KnownGapsTest` met a fault in the failure detector.
The second, at `7591e27e`, failed only in [`SendBufferTest`](test-changes-links.md), whose model was out of date.
