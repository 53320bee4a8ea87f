# The main job after the earlier sort

**Outcome.** In three rough sites the median wait fell from 840 to 940 ms at `118fae26` to 745 to 824 ms at `b6d5107d`. The target of 500 ms is still missed.
**The slowest wait did not improve,** and was longer in two pairs of three. The first epoch is worse. Processor time is unchanged.

## Method

```sh
./highwater lab bench --profile kestrel --recorded --coordinators 5 --sites 3 --round-trip-ms 90 \
  --seed 820463 --warm-up 4 --epochs 12 --oracle-seconds 0 --recordings rec --keep-recording
```

The seed was new, and the fleet rough. The commits alternated on one 32-core AMD EPYC VM with nothing else on it, with the package's `sysctl` settings. Each first made its own recording, in a run of two epochs whose figures we did not read.
Twelve epochs are too few for a p99. The comparison is of all changes together, and [their record](../the-wait-in-three-rough-sites.md) has them singly.

No answer was wrong or missing. Every answer was compared with one process's merge of the same reports.
Run 2 had `--oracle-seconds 30`, which counted 40 of the recording's 994 answers exactly. Runs 4 and 6 used the same counts, and the older code had none.

## Three sites

| run | commit | admitted of 500 | `ok` | fewest switches | median wait, ms | slowest | CPU-s an epoch | counted exactly | time that the host withheld |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | `118fae26` | 497 | 100% | 99.9% | 940 | 1,222 | 32.2 | 0 | 1.1% |
| 2 | `b6d5107d` | 497 | 100% | 99.9% | 824 | 1,416 | 33.1 | 40 | 0.7% |
| 3 | `118fae26` | 497 | 100% | 99.9% | 840 | 1,228 | 30.5 | 0 | 1.8% |
| 4 | `b6d5107d` | 497 | 100% | 99.9% | 745 | 1,538 | 30.0 | 40 | 0.1% |
| 5 | `118fae26` | 497 | 100% | 99.9% | 889 | 1,363 | 31.6 | 0 | 0.3% |
| 6 | `b6d5107d` | 497 | 100% | 99.9% | 750 | 1,274 | 30.7 | 40 | 0.1% |

The rough fleet has four switches that are always late, which is the 0.1%. Each run failed one criterion, that all 500 be admitted.
The host withheld more from the older code in every pair, which may account for some of the gain.

This is each epoch's slowest answer, in ms:

| run | warm-up | measured |
| ---: | --- | --- |
| 1 | 2792, 1762, 1516, 982 | 901, 1222, 1004, 1102, 810, 1113, 1173, 934, 942, 971, 1036, 914 |
| 2 | 2973, 2216, 1444, 1368 | 810, 1416, 1072, 844, 904, 813, 728, 731, 1228, 987, 880, 753 |
| 3 | 2808, 1533, 1280, 1474 | 921, 807, 980, 938, 868, 910, 836, 673, 824, 1228, 1095, 849 |
| 4 | 3677, 1884, 1272, 1250 | 927, 749, 786, 795, 777, 806, 634, 1430, 1538, 702, 791, 1123 |
| 5 | 3033, 1666, 1399, 1848 | 916, 1298, 819, 1124, 915, 868, 1363, 805, 846, 848, 1106, 1042 |
| 6 | 3216, 1984, 1164, 1234 | 839, 818, 981, 789, 707, 1077, 910, 862, 824, 1274, 735, 687 |

**The newer code's first epoch lacked 183, 215 and 129 switches** on average over its first answers, and took 3.0 to 3.7 s. The older code's lacked none, and took 2.8 to 3.0 s. The second epoch was also slower in every pair. We have not traced either.

## TCP's timeouts are not the stalls

We suspected them behind stalls of 200 ms, and read `/proc/net/netstat` every second in each of the lab's namespaces. **`TCPTimeouts` did not grow in any epoch of any run.** These are the sums over the twelve measured epochs:

| counter | `118fae26` | `b6d5107d` |
| --- | --- | --- |
| coordinators' `TCPLossProbes` | 1,376; 1,277; 1,296 | 1,117; 1,123; 1,113 |
| coordinators' `TCPDSACKRecv` | 1,093; 1,092; 1,090 | 962; 952; 959 |
| switches' `TCPLossProbes` | 14,166; 14,240; 14,779 | 14,710; 13,880; 12,940 |

The switches' `TCPDSACKRecv` equalled their probes exactly, so those probes repeated data that had already arrived. The clients had no probes.
The coordinators' probes are about as many in slow epochs as in quick ones. About 13 an epoch in the newer code drew no such notice of a duplicate, so the counts do not rule out a few waits for a probe.
This says nothing of real links, which lose packets.

## The storm has no comparison

We began the same with `storm-up --fault kill-two --coordinators 5 --warm-up 4 --epochs 4`, rough, in one site, on another such VM. Each first run also made its recording.

`118fae26` passed, in 305 s with its recording. It admitted 497, with 98.0% `ok` and at least 99.9% of the switches. Over 13 epochs the median wait was 1,002 ms, the slowest answer was read at 1,933 ms, and an epoch took 53.9 CPU-seconds.
No answer was wrong or missing, and none was counted exactly. `TCPTimeouts` did not grow.

**`b6d5107d` gave no figures: our limit of 480 s ended it.** It had used 9,700 CPU-seconds, against the older code's 6,000. It alone had `--oracle-seconds 12`, and counting overran its allowance in run 2 above, so that is our guess at the cause.
Its log was not kept, so a fault or a slower recording is not ruled out. The other four runs were not made.

We then ran `ad4f5fe6` twice on another such VM, with the same seed and without exact counting. It passed both times, in 302 s with its recording, so the counting was the likely cause.
Both runs admitted 497, with 98.0% `ok` and at least 99.9% of the switches. The median waits were 900 and 805 ms, the epoch of the kills took 2,006 and 2,106, and an epoch took 49.7 and 49.2 CPU-seconds. The target for the kills is 1 s.
