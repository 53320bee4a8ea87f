# The figures of 0.2.0

**Outcome.** At `a666d43fc`, three rough sites 90 ms apart have a median wait of 712 ms, which misses the target of 500 ms.
In one smooth site it is **no faster than `2fe60105` in calm traffic.** In a storm with two kills its median was lower in every pair, and **its longest wait was longer in every pair.**
The live storm failed its criterion for contributors. No answer was wrong or missing in any of the 18 runs.

## Method

Each run had a 32-core AMD EPYC VM to itself, with the package's `sysctl` settings for both commits. The seeds were new. The last two runs were on a second such VM.

```sh
K="--profile kestrel --recorded --coordinators 5 --warm-up 4 --oracle-seconds 0 --recordings rec"
./highwater lab bench $K --seed 604217 --epochs 12 --smooth                           # 2fe60105 is smooth without the option
./highwater lab bench storm-up $K --seed 604217 --epochs 4 --fault kill-two --smooth
./highwater lab bench $K --seed 604217 --epochs 12 --sites 3 --round-trip-ms 90       # and the variants below
./highwater lab bench botnet $K --seed 771903 --fault kill-leader
./highwater lab bench storm-up --seed 318546 --oracle-seconds 3                       # live
```

Each commit made its own recording in its first storm run. The calm runs played that recording's two calm epochs, through a link to its folder.
Every recorded answer was compared with one process's merge of the same reports. The first calm run of `a666d43fc` had `--oracle-seconds 2`, which counted 42 of the recording's 992 calm answers exactly, and later runs used the same counts. **No recorded answer of a storm's or an attack's epochs was counted exactly.**

Times are in ms. *Longest* is the slowest answer read after the warm-up, whether `ok` or degraded. *First* is the slowest answer of the first epoch, which is warm-up and in no other column. *CPU* is all coordinators' seconds an epoch.
The runs have 12 to 17 measured epochs, which are too few for a p99.

## Against `2fe60105`: recorded, smooth, one site

The commits alternated. Every run admitted 496 of 500, which fails the calm scenario, and every epoch had every switch.

| load | commit | `ok` | median wait | longest | first | CPU | counted exactly |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| calm | `2fe60105` | 100% | 243 | 459 | 599 | 25.2 | 0 |
| calm | `a666d43fc` | 100% | 248 | 462 | 669 | 24.8 | 42 |
| calm | `2fe60105` | 100% | 247 | 491 | 548 | 25.7 | 0 |
| calm | `a666d43fc`, busy host | 100% | 287 | 509 | 755 | 29.2 | 42 |
| calm | `2fe60105` | 100% | 253 | 462 | 520 | 25.4 | 0 |
| calm | `a666d43fc` | 100% | 246 | 289 | 678 | 25.8 | 42 |
| storm, two killed | `2fe60105` | 97.5% | 514 | 1,385 | 775 | 50.4 | 0 |
| storm, two killed | `a666d43fc` | 97.9% | 449 | 1,517 | 605 | 47.7 | 0 |
| storm, two killed | `2fe60105` | 97.5% | 471 | 1,354 | 486 | 48.2 | 0 |
| storm, two killed | `a666d43fc` | 97.9% | 447 | 1,425 | 646 | 48.0 | 42 |
| storm, two killed | `2fe60105`, busy host | 97.5% | 650 | 1,372 | 631 | 57.3 | 0 |
| storm, two killed | `a666d43fc` | 97.9% | 454 | 1,683 | 624 | 49.7 | 42 |

The host withheld 0.6% and 0.9% of the time in the two marked runs, and at most 0.2% in the others.
The storm's medians differ by less than the older code's range, so they show no sure gain. Both commits miss the target of 1 s for the kills.
The newer code's first epoch was slower in four pairs of six, and its second (421 to 561 ms, against 297 to 385) in all six.

## `a666d43fc` alone: one run each

All but the last are recorded `kestrel`, rough, with five coordinators. The rough fleet has four switches that are always late, which is the 0.1%.

| load | admitted | `ok` | fewest switches | median wait | longest | first | CPU | counted exactly |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| three sites, 90 ms apart | 496 | 100% | 99.9% | 712 | 907 | 2,798 | 28.6 | 42 |
| the same, `--loss-percent 0.01` | 496 | 100% | 99.9% | 792 | 1,115 | 2,743 | 30.5 | 42 |
| three sites, 200 ms apart | 496 | 100% | 100% | 1,380 | 1,609 | **3,849** | 30.9 | 42 |
| 90 ms apart, `--fault lose-site` | 496 | 100% | 99.89% | 947 | 1,779 | 2,865 | 46.2 | 42 |
| `botnet`, one site, the leader killed | 493 | 99.75% | 99.9% | 1,180 | 2,084 | 1,386 | 44.0 | 0 |
| live `storm-up` on `wide`, three coordinators | 498 | 99.92% | **98.95%** | 317 | 2,090 | 1,593 | 20.8 | 119 |

- **The lost site's figures are not those of the released code.** `1939f03f7` came later, and waits again for a large epoch's spare copies while an aggregator is away, because a report could be lost without that. Expect longer waits while a site is away. It may also slow the epochs after a kill. Neither was timed again here.
- **In three sites the first epoch is slow and incomplete.** Its first answers had 95.0 to 98.7% of the switches, and at 200 ms it missed the 3 s deadline. At 90 ms, one run's fourth epoch, also warm-up, took 2,131 ms.
- The four runs in three sites failed only the criterion that all 500 be admitted. `botnet` passed, and listed the /22 in its first epoch.
- **The live storm failed the criterion that 99.9% contribute.** Its five storm epochs took 1,793 to 2,090 ms and lacked about 1% of the switches, which were busy ones: the least share of traffic or of the busiest switches was 62.9%. The generators share the 32 cores with the product, which is our guess at the cause. We did not trace it.

## Against the baseline: spoilt by the host

`./highwater lab bench --epochs 8 --warm-up 4 --oracle-seconds 0` alternated `6eb0c89` and `a666d43fc` on `wide`, with real switches on the same 32 cores. The host withheld much of the time, so **no speed ratio follows,** and no run passed. We did not repeat it.

| commit | seed | admitted | `ok` | switches; traffic | median wait, ms | longest | missing answers | core-seconds withheld |
| --- | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| `6eb0c89` | | did not end in 170 s | | | | | | 1,927 |
| `a666d43fc` | 18923 | 498 | 97.6% | **13.6%; 4.1%** | 2,462 | infinite | 0 | 1,063 |
| `6eb0c89` | | did not end in 170 s | | | | | | 1,527 |
| `a666d43fc` | 529679 | 498 | 100% | 98.4%; **50.3%** | 2,012 | 2,202 | 0 | 564 |
| `6eb0c89` | 131568 | 164 | 57.5% | 32.2%; 15.9% | 44,319 | infinite | 568 | 585 |
| `a666d43fc` | 144466 | 497 | 100% | 99.98%; 98.7% | 529 | 1,868 | 0 | 228 |

No answer was wrong in its form or its planted keys, and none was counted exactly. The release admits three times as many queries, and on starved cores its first answers lack most of the traffic.

## Not run

Time ran out before `storm-tenfold`, and the storm with two kills on a rough fleet.
