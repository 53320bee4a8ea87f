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

All three passed. The largest switch process took 101, 94 and 84 MB, where the target is 96.

## `wide`, with the three spread attacks

```
./highwater lab bench spread --warm-up 3 --oracle-seconds 20
```

| commit | seed | admitted of 500 | answers `ok` | attacks found, with no decoy | wait: p50, max, ms | answers counted exactly |
| --- | ---: | ---: | ---: | --- | --- | ---: |
| `60fd860b` | 256687 | 486 | 100% | all three | 396, 2,037 | 375 |
| `60fd860b` | 174312 | 497 | 100% | **two: the scan's query was refused** | 269, 353 | 375 |
| `60fd860b` | 818653 | 497 | 100% | **two: the scan's query was refused** | 266, 446 | 495 |

In the first run the VM waited 231 s for its host's cores, and in the others under 10. The refusals had [one cause](../distinct-counts.md#refused-for-a-sample-of-four-flows).
