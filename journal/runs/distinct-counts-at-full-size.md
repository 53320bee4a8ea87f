# Distinct counts at full size

Each run had a 32-core AMD EPYC VM to itself, and a new seed unless stated. No answer that was checked was wrong, and none was missing.

## Full links

At `6de6f095`, after [the count-min filter was fixed](../light-keys.md#a-count-min-filter-that-clogged). The same command had [failed three times of three](../packet-path.md#with-the-stricter-admission).

```
./highwater lab bench dense-distinct --switches 6 --warm-up 3 --epochs 6 --oracle-seconds 5
```

| seed | admitted beside the two examples | answers `ok` | "over 2,000 destinations" at 0.25 | wait: p50, max, ms | the busiest uplink, kB | answers counted exactly |
| ---: | ---: | ---: | --- | --- | ---: | ---: |
| 789778 | 132 | 100% | `ok` in 6 of 6, at 0.242 | 56, 99 | 605 | 27 |
| 652902 | 135 | 100% | the same | 51, 82 | 612 | 28 |
| 572539 | 129 | 100% | the same | 53, 95 | 607 | 28 |

The three seeds that had failed were run again at `6b7ab32a`:

| seed | admitted beside the two examples | answers `ok` | "over 2,000 destinations" at 0.25 | wait: p50, max, ms | the busiest uplink, kB | answers counted exactly |
| ---: | ---: | ---: | --- | --- | ---: | ---: |
| 614168 | 147 | 100% | `ok` in 6 of 6, at 0.242 | 63, 336 | 604 | 2 |
| 631015 | 143 | 100% | the same | 49, 74 | 603 | 27 |
| 273974 | 147 | 100% | the same | 47, 67 | 605 | 3 |

All six passed. The oracle had only 5 s, so most answers were checked only for their form and their planted keys. The largest switch process took 101, 94, 84, 95, 99 and 88 MB, where the target is 96.

Those three seeds were also run in virtual time, with planted keys, for two epochs and then three at the envelope's 1.25 times the traffic. All answers were `ok`, with 119 to 124 queries beside the examples.
The busiest switch sent at most 733 kB, and needed at most 54,447 counters. That was a scratch variant of `lab study dense`, without the oracle.

## `wide`, with the three spread attacks

```
./highwater lab bench spread --warm-up 3 --oracle-seconds 20
```

| commit | seed | admitted of 500 | answers `ok` | attacks found, with no decoy | wait: p50, max, ms | answers counted exactly |
| --- | ---: | ---: | ---: | --- | --- | ---: |
| `60fd860b` | 256687 | 486 | 100% | all three | 396, 2,037 | 375 |
| `60fd860b` | 174312 | 497 | 100% | **two: the scan's query was refused** | 269, 353 | 375 |
| `60fd860b` | 818653 | 497 | 100% | **two: the scan's query was refused** | 266, 446 | 495 |
| `30c6a228` | 174312 again | 495 | 100% | all three | 289, 439 | 375 |
| `30c6a228` | 818653 again | 487 | 100% | all three | 251, 321 | 375 |
| `30c6a228` | 660241 | 495 | 100% | all three | 257, 431 | 375 |

In the first run the VM waited 231 s for its host's cores, and in the others under 17. The two refusals had [one cause](../distinct-counts.md#refused-for-a-sample-of-four-flows), which `30c6a228` has fixed.
**No run admitted all 500.** Most of those refused were distinct counts, for a busy switch's uplink.
