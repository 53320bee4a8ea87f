# What the second fixes cost

This repeats [the first comparison](cost-of-the-first-fixes.md). It compares `71beb445`, the code before [the fixes](../bugs/), with `254546e0` on `wide` at full size: 4,000 switches, 3 coordinators and the standard mix of 500 queries, with churn.

**`254546e0` took 21 to 22 s to admit the mix, where `71beb445` took 3.3 to 4.4 s.** After that these runs show no cost in waits or CPU, and none of them fell behind.
No answer was missing in any run, and none that was checked was wrong.

```sh
./highwater help                      # builds
./highwater lab bench --profile wide --seed 271828 --epochs 14 --warm-up 8 --oracle-seconds 5 --dir DIR
```

The two versions ran alternately on an otherwise idle VM of 32 cores (AMD EPYC), which shares its host. These are all the runs that were made, in their order. Nothing was tuned.

| run | code | admitted of 500 | `ok` | contributing: switches, traffic, the busiest | wait: p50, p99, max, ms | coordinator CPU an epoch, s | upstream an epoch, MB | verdict |
| ---: | --- | ---: | ---: | --- | --- | ---: | ---: | --- |
| 1 | `71beb445` | 489 | 100% | all 100% | 339, 469, 477 | 21.3 | 190.2 | `FAILED` |
| 2 | `254546e0` | 496 | 100% | all 100% | 313, 365, 369 | 20.5 | 198.0 | `FAILED` |
| 3 | `71beb445` | 494 | 100% | all 100% | 254, 551, 559 | 20.0 | 196.4 | `FAILED` |
| 4 | `254546e0` | 494 | 100% | all 100% | 270, 302, 309 | 19.6 | 196.9 | `FAILED` |
| 5 | `71beb445` | 486 | 100% | all 100% | 237, 458, 464 | 18.5 | 173.3 | `FAILED` |
| 6 | `254546e0` | 496 | 100% | all 100% | 256, 316, 396 | 19.5 | 199.4 | `FAILED` |

Every run failed the criterion that the whole mix is admitted, and no other. In every run all the answers of the warm-up were `ok` too, and the measured epochs had no revision.
No coordinator of `254546e0` logged a use of the last resort, which `71beb445` does not have.

| run | code | the mix took, s | reply to a query: p50, p99, max, ms | the same during churn | churn admitted | epochs before the measured ones | last answer read in the first three of them, s |
| ---: | --- | ---: | --- | --- | ---: | ---: | --- |
| 1 | `71beb445` | 4.4 | 53, 237, 341 | 24, 120, 127 | 108 of 113 | 9 | 0.9, 2.5, 2.0 |
| 2 | `254546e0` | **21.1** | **307, 699, 738** | 108, 295, 338 | 107 of 112 | 12 | **12.9, 8.2, 3.3** |
| 3 | `71beb445` | 3.3 | 36, 219, 376 | 22, 58, 105 | 110 of 115 | 9 | 0.7, 0.9, 0.4 |
| 4 | `254546e0` | **21.5** | **313, 727, 755** | 80, 327, 334 | 110 of 116 | 13 | **13.2, 8.5, 3.6** |
| 5 | `71beb445` | 3.3 | 36, 193, 276 | 19, 93, 155 | 105 of 115 | 9 | 0.7, 0.7, 0.3 |
| 6 | `254546e0` | **21.6** | **310, 764, 897** | 82, 397, 411 | 109 of 116 | 13 | **13.4, 8.5, 3.6** |

| run | code | switch CPU an epoch, s | a coordinator's memory and disk, MiB | answers counted exactly | waited for the host, s |
| ---: | --- | ---: | --- | ---: | ---: |
| 1 | `71beb445` | 87.3 | 4,863, 10 | 236 | 154 |
| 2 | `254546e0` | 81.4 | 4,857, 3 | 125 | 7 |
| 3 | `71beb445` | 78.7 | 4,872, 10 | 125 | 5 |
| 4 | `254546e0` | 78.1 | 4,844, 3 | 125 | 4 |
| 5 | `71beb445` | 72.0 | 4,860, 10 | 125 | 2 |
| 6 | `254546e0` | 77.3 | 4,842, 3 | 125 | 13 |

The last column is how long the VM's cores waited for the host's during the whole run.

## What the runs show

- **Submissions are much slower.** At the median of the runs, the mix took 21.5 s against 3.3 s from 8 clients, and a reply's p99 was 727 ms against 219 ms. The target is 200 ms.
  That fits [the wait for the switches to confirm a query](../bugs/K-13-first-epochs-lack-switches.md#cost), but no run measured that fix alone.
- **Answers cost about the same.** The median wait was 270 ms against 254 ms, coordinator CPU 19.6 s an epoch against 20.0 s, and switch CPU 78.1 s against 78.7 s. Each is inside the old code's range.
  Upstream bytes were just above that range, at 198.0 MB against 190.2 MB, with more queries admitted. Runs 3 and 4 both admitted 494, and differ by 0.3%.
- **The first three epochs of `254546e0` were read after the deadline.** The benchmark opens its streams only when the whole mix has been submitted, and by then those epochs had closed.
  That fits the times, which fall by about an epoch each. When those answers were proposed was not kept, so these runs do not show that they were on time. Every later answer was read within 1 s.
- **No run fell behind, where two of three of `d866e141` did. That does not show that [R-10](../bugs/R-10-cold-switches-starve-coordinators.md) is gone.** The slower admission brings the load on over four epochs, and gave the compilers three or four more before the measured ones.
  The host was also fairly quiet in all three runs of the new code, and the old code did not fall behind this time either.

Three runs of each cannot say how often either version falls behind. No fault was injected, and the logs were not kept.
