# Submissions and their envelopes

A model that had not written the code checked [submissions that do not wait](../submissions-do-not-wait.md) against the contract. It ran on four cores of a busy 32-core VM, and each figure is from one run.

**Outcome.** The mix's envelopes keep the promise of 98%. One regression was fixed ([Q-1405](../bugs/Q-1405-statistics-that-had-come-were-not-used.md)), and one gap stays open ([Q-1404](../bugs/Q-1404-an-unnoticed-flood-is-not-waited-for.md)).

## The coverage study

The study no longer matched the product. It priced every early request by the forecasts, and a light switch's look at half time could see records from later in the epoch. It now asks admission whether each request would wait, and feeds switches 50 ms at a time.
It does not model the time between the statistics' arrival and a refresh, which is where Q-1405 was.

| workload | too low | worst epoch | in a rise's first epoch, had none waited | early requests that waited in calm epochs |
| --- | ---: | ---: | ---: | ---: |
| `demo,switches=25,load=0.5,seed=77101` | 0.28% | 0.6% | 37% | all |
| `wide,switches=200,seed=77102` | 0.23% | 0.4% | 44% | 0.1% |
| `backbone,seed=77104` | 0 | 0 | 43% | 9% |
| `wide,switches=1000,load=0.1,seed=77107`, 250 queries | 0.20% | 0.4% | 39% | all |
| `wide,switches=200,seed=77103,flood=4,botnet=3`, three epochs of four | 1.0% | 1.8% | 18 and 34% | none calm |
| `wide,switches=60,seed=77105,storm-tenfold=4`, two epochs of four | 0.3% | 0.6% | 78% | 0.2% |

The last two were stopped after four minutes. In the two lightly loaded fleets, every early request waited although the traffic was calm. That is safe, but they gain nothing from the design. The cause was not traced.

## Real processes

Three coordinators had 300 switches of `wide,load=0.05,seed=77108`. Both followers' snapshots were nine epochs old when a storm began. The oracle counted the truth.

| requests | admitted | median and worst time |
| --- | ---: | ---: |
| to a follower that stood by, 100 ms after the storm's first close | 20 of 20 | 2.4 and 2.5 s |
| to the other, 400 ms after the leader was killed; it became the leader | 14 of 20 | 2.3 and 2.5 s |
| to both in turn, every 250 ms through two epochs | 38 of 40 | 88 and 270 ms |

None got a 503. All 72 envelopes covered the last epoch, every `first_epoch` was within its bounds, and every first answer was `ok` with no switch missing.
The refusals were for report bytes. As a control, the first 40 queries were assessed on that storm without a cluster, and six were refused there too.

## Envelopes and thresholds

Twenty kinds of alarm were assessed on `demo` with thresholds from 100 to 3 × 10¹⁴. No envelope was below the traffic, and raising a sum's threshold never caused a refusal.
A distinct count is refused for its accuracy at 3 × 10¹⁴, though admitted at 10¹⁴. No network has so many pairs, so that was left.

## The tests

- `JustClosedEpochTest` had lost the case of a flood on a known port. `FloodOnKnownPortTest` restores it, with the switches' own forecasts, and with the statistics held back.
- `FirstEpochPriceTest` fails without either half of its fix: the largest envelope is then 2.72 times the traffic and not 2.38, or the mean 2.087 and not 2.030. Its lower bound of 1.4 was slack, since the least is 1.79. It is now 1.75, and under a twentieth of the seeds may pass 2.2.

## OverrunIT

Its submissions were replayed with new seeds. With one epoch's samples 7 of 1,500 were refused, and with two epochs' none of 1,500. Each refusal that was read was short by under 610 counters of 58,435.

The test is wrong, and the product is not. Nothing promises to admit a plan that takes nearly a whole switch on one sample of 400 records, and a refusal is the safe error.
The test should wait for a second epoch's statistics before it submits, which changes none of its assertions. It has not been changed, since that needs a second reader.

## Not run

Fleets of over 1,000 switches, sampled routers on real processes, and a slow switch in a new query's first answer.
