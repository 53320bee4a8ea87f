# The main job after the short merge

All runs are `lab bench --profile kestrel --recorded --seed 310577 --oracle-seconds 0`, with 497 queries, on 32-core AMD EPYC VMs with nothing else on them. Each is one run, with too few epochs for a p99.
No answer was wrong or missing. Answers were compared with one process's merge of the same reports, and not counted exactly. [Warm links](../warm-links.md) has the runs with three coordinators in three sites.

| load | commit | coordinators | median wait, ms | slowest | CPU-s an epoch |
| --- | --- | ---: | ---: | ---: | ---: |
| one site, smooth | a draft of `39ee967a` | 3 | 234 | 309 | 22 |
| three sites, smooth | `fe7f289c` | 5 | 559 | 857 | 29 |
| one site, rough | `39ee967a` | 5 | 996 | 1,347 | 31 |
| the same, on a host that withheld time | `fe7f289c` | 5 | 858 | 1,382 | 37 |
| the same, on another host | `fe7f289c` | 5 | 585 | 1,041 | 28 |
| rough seals, and no stolen time | `fe7f289c` | 5 | 360 | 988 | 29 |
| rough, with `--late-ms 0` | `fe7f289c` | 5 | 712 | 892 | 29 |
| three sites, rough | `39ee967a` | 5 | 1,506 | 1,849 | 33 |
| the same, on a host that withheld time | `ac717dd6` | 5 | 1,225 | **3,732** | 46 |
| at `39ee967a`, losing one packet in 10,000 | `39ee967a` | 5 | 1,488 | 1,683 | 32 |
| three sites, rough, `--fault lose-site` | `39ee967a` | 5 | 1,468 | 3,113 | 43 |
| `storm-up --fault kill-two`, rough | `39ee967a` | 5 | 1,754 | 2,101 | 48 |
| the same with ZGC | `39ee967a` | 5 | 2,569 | 4,977 | 68 |

The runs of `fe7f289c` and `ac717dd6` also printed a line for each step of a merge.

## What they show

- **The rough storm did not collapse** in its 13 epochs, where [three of three had](after-the-known-losses.md). It passed, with 98.0% `ok`, and no pause was over 80 ms. We did not touch the collector, so our guess that its pauses were the cause stays unproven. But every epoch after the kill took 1.8 to 2.1 s, against a target of 1 s.
- **ZGC is worse.** It used 44% more processor time, and 11 of 13 epochs lacked healthy switches.
- **A lost site costs 2.3 s, and its return 3.1 s.** Two epochs lacked up to 411 healthy switches. The target is 1.5 s with all.
- **Stolen time costs far more than the third that is stolen.** With rough seals alone the wait is 360 ms, of which about 250 are the slowest seal. With the theft too it is 585 to 996. In the slow epochs the last sketch left 300 to 700 ms after its aggregator had all its switches, against 50 to 100 without theft.
- **Three rough sites take 1.5 s, where smooth ones take 0.56.** That is the largest gap. In the one traced run, 710 MB crossed between the sites in 5 s, which is more than all the reports, so copies are the first suspect. That run began with five epochs of 3.7 to 5.3 s, four of them in its warm-up, and ended at 0.9 to 1.2 s.
- The same code's median varied by 1.7 times between hosts, so only runs that alternate on one host can be compared.
- The first epoch after the mix is admitted takes 1.5 to 3.1 s in three sites. It has no guessed sketches, cold code and cold links. Links to a likely next leader are not warmed either.

## A guess that failed

We guessed that stolen time makes an aggregator miss its sort, which has only the 240 ms before the close. On one host, one run each:

| change | median, ms | slowest |
| --- | ---: | ---: |
| none | 585 | 1,041 |
| a first sort 1,000 ms before the close | 551 | 986 |
| that, and combining coupons 600 ms before it in place of 190 | 641 | 1,342 |

That is noise, so neither was kept. But that host did not show the long sketches, so the guess is not refuted either. A profile of the wait had no method above 5% of the workers' samples.

## The smooth storm, against `2fe60105`

`lab bench storm-up --fault kill-two --coordinators 5 --profile kestrel --recorded --seed 664019 --oracle-seconds 0 --warm-up 4 --epochs 4`, with `--smooth` on the newer code. The two alternated on one quiet VM, in one site. Every answer had every switch.

| | `2fe60105` | `c34aba9e` |
| --- | --- | --- |
| median wait, ms | 709, 750, 708 | 732, 752, 775 |
| slowest | 1,432, 1,536, 1,382 | 1,463, 1,361, 1,457 |
| CPU-seconds an epoch | 53, 51, 48 | 51, 48, 47 |
| `ok` | 96.3% | 97.3% |

So in one site a storm gains no time from the short merge, which saves trips and not work.

## The build

| commit | result |
| --- | --- |
| `fe7f289c`, beside other work | 4,620 passed and 3 failed, all from [M-902](../bugs/M-902-standing-merge-omits-a-whole-report.md), which is fixed. |
| `c34aba9e`, while the host withheld about 40% of the processors' time | It was stopped after 20 minutes, with 28 jobs passed and 9 failed. Jobs took up to 2.5 times as long as before. |

All nine had passed at `fe7f289c`, and none was changed. `ScenariosIT`, two runs of `ChaosIT`, `SitesIT`, `RouterExportsIT` and `AdmissionIT` were late, or lacked switches. `FuzzIT` got empty answers after 530 s, probably because its trace had ended.
Two are untraced, and may be faults of the product: `EarlyNoticesIT` had its rule refused as too low for its samples, and in `FloodIT` an endless body was not held back. As with [K-44](../bugs/K-44-fault-runs-failed-untraced.md), nothing shows that the shortage is the only cause.

We ran the nine again to learn the cause, while up to 56% of the time was withheld. Five passed, and both runs of `ChaosIT` passed at a third try. **`ScenariosIT` and `FloodIT` failed all three times, and are open.**
`ScenariosIT` failed twice in its storms, and once in `before-traffic`. `FloodIT.anEndlessBodyBehindAnotherRequestIsNotKept` failed in two of those runs, and again when it was run alone. The format and the static checks pass.
Alone it passed once at `a409e46f`. By our reading it is a race in code that did not change: if the body fills the connection before a worker takes the stream's request, `Dispatcher.enqueue` refuses that one with a 503. The second request then gets a 401, and its body is read and thrown away without a limit. Closing the connection after that 503 should end it, and was not tried.
