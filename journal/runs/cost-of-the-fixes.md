# What the fixes cost in a storm

`lab bench storm-up --seed 318447 --warm-up 6 --epochs 9 --start-seconds 65 --oracle-seconds 5` ran three times on each commit, alternately. It had 4,000 real switches and generated traffic, on an otherwise idle 32-core AMD EPYC VM.
`1fe53da9` has the fixes up to the log's fact that an epoch is finished. It also has windows, early notices and incidents, so a difference may come from those.

| | `0f1b7579` | `1fe53da9` |
| --- | --- | --- |
| wrong or absent answers | 0, 0, 0 | 0, 0, 0 |
| slowest answer, s | 2.12, 1.96, 2.03 | 2.06, 2.11, 2.24 |
| admitted of 500 | 496, 494, 496 | 498, 495, 497 |
| time to admit them, s | 2.9, 3.3, 3.4 | 6.0, 5.9, 6.7 |
| switches in revision 0 | 92.7, 99.6, 98.8% | 97.9, 92.7, 91.5% |
| traffic in revision 0 | 72, 82, 80% | 80, 76, 74% |
| not `ok` inside the envelope, two epochs on | 0, 0, 0 | 1, 1, 0 |
| coordinators' processor time an epoch, s | 24, 20, 22 | 19, 19, 20 |
| switches' processor time an epoch, s | 109, 99, 102 | 107, 106, 109 |
| a coordinator's memory after the storm, GB | 7.0, 6.5, 6.8 | 8.4, 8.2, 7.5 |

The benchmark fails at `1fe53da9` each time, since it now demands the traffic in revision 0 that both commits lack (K-43).

Three differences were not traced: the slower admission, the memory, and the two answers that were not `ok`. Those may be switches that were short of time, as in [S-102](../bugs/S-102-small-packets-inside-envelopes.md), since the generators share their cores.

One more run, of `b2dd2912` on a like machine, admitted 498 in 5.5 s. No answer was wrong, absent or not `ok` inside its envelope two epochs on, and the slowest took 1.93 s. Revision 0 had 99.6% of the switches and 82% of the traffic.

## The later fixes

The same benchmark and method, with `bce141b2` against `eef24718`. The latter counts reports of older plans, extends answers, and has switches witness the log and the time. Each cell has the three runs.

| | `bce141b2` | `eef24718` |
| --- | --- | --- |
| slowest answer, ms | 1,995, 1,948, 2,026 | 2,068, 1,949, 1,978 |
| wrong or missing answers | none | none |
| admitted of 500 | 497, 497, 498 | 497, 497, 497 |
| time to admit them, s | 6.8, 5.8, 5.6 | 6.8, 5.6, 5.9 |
| traffic in revision 0, % | 63.6, 81.5, 81.3 | 80.8, 82.9, 80.1 |
| coordinators' CPU an epoch, s | 20.1, 17.4, 17.2 | 19.4, 17.3, 18.8 |
| coordinators' memory, GB | 7.0, 8.7, 8.6 | 8.7, 8.6, 7.9 |
| switches' CPU an epoch, s | 111, 103, 103 | 109, 102, 103 |

No difference is beyond the spread. The first run of `bce141b2` waited 64 s for its virtual processors, and the others under 7 s. All six fail on [K-43](../bugs/K-43-storms-lack-the-busiest-switches.md).

One run of `d81c78c9`, on a like machine, had no wrong or missing answer. The slowest took 1,964 ms, 497 were admitted in 6.1 s, and revision 0 had 98.7% of the switches and 80.8% of the traffic.

## The fixes for floods and revision 0

The same benchmark and method, with `d81c78c9` against `c46685f8`. The host was busy, so the first row says how long each run's virtual processors waited for it, in all. One more run of `d81c78c9` waited 2,299 s, and had not ended after 330 s.

| | `d81c78c9` | `c46685f8` |
| --- | --- | --- |
| wait for the host, s | 76, 222 | 48, 353, 1,042 |
| wrong or missing answers | none | none |
| slowest answer, ms | 1,970, 2,102 | 2,153, 2,154, 2,886 |
| admitted of 500 | 498, 497 | 498, 498, 498 |
| time to admit them, s | 6.7, 5.6 | 7.0, 7.8, 6.3 |
| slowest submission in the storm, s | 1.7, 1.8 | 4.0, 5.0, 7.4 |
| traffic in revision 0, % | 75, 66 | 82, 77, 34 |
| not `ok` inside the envelope, two epochs on | 0, 3 | 0, 0, 0 |
| switches' CPU an epoch, s | 109, 106 | 100, 95, 79 |

Submissions are slower, most likely by PF-502's wait for statistics. All five runs fail on K-43.
