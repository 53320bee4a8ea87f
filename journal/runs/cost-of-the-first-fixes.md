# What the first fixes cost

This compares `71beb445`, the code before [the fixes](../bugs/), with `d866e141` on `wide` at full size: 4,000 switches, 3 coordinators and the standard mix of 500 queries, with churn.

**`d866e141` left most switches out of its first answers in two runs of three, and `71beb445` left many out in one.** In one of those two runs the host was quiet, so the host's load does not explain it.
No answer was missing in any run, and none that was checked was wrong.

```sh
./highwater help                      # builds
./highwater lab bench --profile wide --seed 271828 --epochs 14 --warm-up 8 --oracle-seconds 5 --dir DIR
```

The two versions ran alternately on an otherwise idle VM of 32 cores (AMD EPYC), which shares its host. These are all the runs that were made, in their order. Nothing was tuned.

| run | code | admitted of 500 | `ok` | contributing: switches, traffic, the busiest | wait: p50, p99, max, ms | coordinator CPU an epoch, s | upstream an epoch, MB | verdict |
| ---: | --- | ---: | ---: | --- | --- | ---: | ---: | --- |
| 1 | `71beb445` | 496 | **89.6%** | **62.2%, 54.1%, 50.2%** | 2,009, infinite, infinite | 40.2 | 193.7 | `FAILED` |
| 2 | `d866e141` | 496 | **28.3%** | **1.9%, 0.3%, 0.0%** | all infinite | 48.2 | unknown | `FAILED` |
| 3 | `71beb445` | 496 | 100% | all 100% | 323, 462, 540 | 21.6 | 197.3 | `FAILED` |
| 4 | `d866e141` | 494 | **94.1%** | **38.8%, 19.1%, 0.2%** | 2,854, infinite, infinite | 44.0 | unknown | `FAILED` |
| 5 | `71beb445` | 494 | 100% | all 100% | 234, 281, 453 | 18.3 | 195.4 | `FAILED` |
| 6 | `d866e141` | 486 | 100% | all 100% | 326, 385, 388 | 21.7 | 188.5 | `FAILED` |

Every run failed the criterion that the whole mix is admitted, and runs 3, 5 and 6 failed no other. Runs 1, 2 and 4 also failed those for `ok` answers and for contributors.
Run 1 alone failed the one that every answer is read within 3 s. A degraded answer counts as infinitely late. In runs 2 and 4 the benchmark got no figure for upstream bytes.

| run | code | any answer read: p50, p99, max, ms | not `ok` in warm-up | revisions | switch CPU an epoch, s | a coordinator's memory and disk, MiB | answers counted exactly | waited for the host, s |
| ---: | --- | --- | ---: | ---: | ---: | --- | ---: | ---: |
| 1 | `71beb445` | 2,009, 7,521, **7,571** | 0 | 1,469 | 107.5 | 7,584, 60 | 118 | 230 |
| 2 | `d866e141` | 2,623, 2,814, 2,817 | 3,427 | 13,804 | 109.3 | 6,398, 235 | 500 | 97 |
| 3 | `71beb445` | 323, 462, 540 | 0 | 0 | 85.0 | 4,872, 10 | 117 | 1 |
| 4 | `d866e141` | 2,847, 2,985, 2,990 | 800 | 15,025 | 114.7 | 6,981, 241 | 125 | 6 |
| 5 | `71beb445` | 234, 281, 453 | 0 | 0 | 72.1 | 4,897, 10 | 115 | 2 |
| 6 | `d866e141` | 326, 385, 388 | 0 | 0 | 84.4 | 4,856, 8 | 125 | 4 |

The last column is how long the VM's cores waited for the host's during the whole run.

## What the runs show

- **When the cluster keeps up, these runs show little cost.** Run 6 is close to run 3 in its wait and its CPU. It admitted 486 queries, against 494 to 496 in the others. It is only one run.
- **When it falls behind, the new code answers in time but with far fewer switches.** Its slowest answer took 2,990 ms, against 7,571 ms. Many answers said that the merge had not ended, and that they had only
  the switches that one coordinator could merge alone, which in both printed examples were none. That is [the merge's new deadline](../bugs/K-4-a-merge-has-no-deadline.md). Run 2 also had 1,676 answers of `NO_DATA`.
- **The new code may fall behind more easily.** Runs 1 and 2 were on a busy host, but run 4 was not. Runs 2 and 4 were already degraded in the warm-up, and published about two revisions for each answer that was due.
  The cause was not found. One guess is that the deadline's own merge and the revisions after it keep the next merge late.

The median coordinator CPU is 44.0 s an epoch against 21.6 s, but that compares a run that fell behind with one that did not. Three runs of each cannot say how often either version falls behind.
The logs and the figures of single epochs were not kept.
