# Recorded `kestrel` with a dead switch and a lagging one

**The backlog of a site's cut and a kill of all coordinators now ends, and every last revision was `ok`. But it is worked off at under half of real time, and 13 epochs lost up to 20 switches.** [V-3001](../bugs/V-3001-backlog-at-full-size.md) stays open.

```sh
highwater lab bench --profile kestrel --recorded --coordinators 5 --sites 3 --round-trip-ms 90 --unhealthy --fault cut-then-kill-all --epochs 42 --warm-up 3 --oracle-seconds 0
```

## Old against new, on a quiet machine of 32 cores

Three runs each, alternately, of `5d0682c8` and `089c5342`. Each was ended after 470 s, which was too soon for any verdict. All that they show is `first_revisable_epoch` in their last minutes.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| old: epochs left to finish, in the last reports | 44, 44, 44 | 44, 44, 44, 44 | 44, 44, 44, 44 |
| new | 40, 40, 40 | 43, 43, 35, 32 | 39, 39, 37, 34 |

## One whole run, on a busy machine

It was of `0b1ff93f`, with seed 25406, on 27 cores that other tests shared. The load average was 50 to 110 until the faults were well past, so **it says nothing about the deadline.** Each pool was about 6.6 GB, where the customer's is 8.4. All 4,000 spools shared one disk and three threads.

| | |
| --- | --- |
| wrong; missing answers | 0 of 110,138; 0 of 22,320 |
| `ok`: first answers; last revisions | 81.8%; **100%** |
| the cut of 27 s was in revisions | 345 s after its end, with the kill between |
| the kill's epochs were | 482 s after all were ready, which took 34.6 s |
| epochs whose last revision lacks a living switch | **13 of 42,** by 1 to 20 switches |
| first answers that lacked healthy switches | **28 of 42,** by up to 3,994. Some did before any fault |
| reports in memory, at the peak | 5.5 GB, and flat |
| epochs finished in a minute, while catching up | **about 4.5,** where 12 close |

The busiest switch sends 880 kB an epoch, of about 1,060 that its pacer allows. So its 5.4 epochs of the cut need about 130 s at the least.

**The losses are not traced.** All 43 switches that were lost are among the busiest 7%, and they went process by process, in the minute after the restart. A coordinator could not write its log at about that time. That fits send buffers which overflowed while the one disk stalled, which is [K-3001](../bugs/K-3001-a-restart-loses-undelivered-reports.md), but the players do not report their counts of dropped epochs. The spools filled that disk only after those epochs were finished.

**Why catching up is slow** is reasoned from the counters, and not traced. Four minutes after the restart, each coordinator had evicted 72 to 105 epochs, and 62 revisions had been merged for 7 finished epochs.

1. An epoch is revised again whenever a few more switches have come, and only about 1.4 large revisions fit between two closes. The lagging switch alone needs one for each epoch.
2. The pulled epochs displace the ones that the lagging switch is about to need. Those must then be pulled again from every switch, and the busiest can spare only a sixth of their uplinks. That can feed itself.

Open epochs that are cheap to keep would end the second. For the first, a revision with no deadline could wait for the reports that are known to be coming.

## A storm, with two of five killed

`lab bench storm-up --profile kestrel --recorded --coordinators 5 --fault kill-two`, on the quiet machine, alternately. The first three of six runs were ended at 300 s while they still counted the recording exactly, so there is no range to judge by. The other three passed, with 497 queries and no wrong or missing answer.

| | `eb42b7bc` | `08f1db28` | `08f1db28` |
| --- | ---: | ---: | ---: |
| `ok` | 98.6% | 97.4% | 97.4% |
| switches in first answers | 99.92% | 99.99% | 99.99% |
| median wait, ms | 928 | 1,218 | 1,071 |
| coordinators' CPU an epoch, s | 51.7 | 51.5 | 48.3 |

The new code's median is 140 to 290 ms longer, and its share `ok` lower. Neither is traced, and either may be a real cost.

## In the simulation

150 seeds of `UNHEALTHY_FLEET` on `089c5342` gave no untrue answer, no current answer that lacked a switch, and no growing memory. 14 lost reports. Of the ten that were read, six had a cut of over 90 s, and three had a busy switch's oldest epoch given up, [which led to a fix](../owed-reports.md#wrong-guesses); one of those three was run again, and passed. In seed 113 a switch on live input sealed one epoch as partial just as suspended voters woke. The sweep was not repeated on the final code.
