# Every target, as measured

Figures are of `66b090ad`, or of the commit that the linked entry names. Most are single runs, and none has the 300 epochs that a p99 needs.

| what | measured | target | verdict |
| --- | --- | --- | --- |
| wrong answers, lost data, double counts | [none found](promises-on-the-new-paths.md); a late report can still miss its revision ([K-11](../bugs/K-11-late-reports-miss-their-revision.md)) | 0 | none known |
| storm on `kestrel`, two of five killed | [real switches](storms-on-many-machines.md): 1.7 to 2.3 s; 99.6% to all. Recorded: see below | 1.5 s; 99.9% | **missed** |
| `storm-tenfold`; `botnet`, with the leader lost | recorded: 1,144; 1,156 ms, with all switches, and 77%; 99.8% `ok` | 1.5 s; 99.9% | met |
| one failure, calm `kestrel` | [real switches](storms-on-many-machines.md): 912 ms; earlier, on busier hosts, 2,007 | 1 s | met in one run of two |
| calm wait: `wide`; `kestrel` | recorded: medians of 136; 241 ms, and at most 349; 447 | 150; 250 ms at the p99 | **missed** |
| three sites; a site's loss | [1.4 to 2.6 s; 2.9 s](storms-on-many-machines.md), and 3.7 s at its return | 700 ms; 2.5 s | **missed** |
| coordinator CPU: `wide`; `kestrel` | recorded: 9.3; 22.3 s | 9; 18 s | **missed** |
| `growth` | [recorded](../twenty-thousand-switches.md): up to 1.7 s, after three late epochs. Three voters admit 542 queries | 500 ms | **missed** |
| the mix: `wide`; `kestrel` | [497; 497](../the-last-four-queries.md) | 500; 500 | **missed** |
| `dense`; `carrier`; `full` | [423, and none `ok` on a busy host; 491](../the-mix-on-full-links.md); 493 at `0cd6fe3f`, not counted exactly | 460; 485; 480 | **missed**; met; met on older code |
| one core; two | [10.6 to 12.8, or 1.9 times `d24b93b8`; 18 to 24 million](../looking-up-on-any-thread.md) | 12, or 2.5 times; 33 | **missed** |
| a flood's alert | [40 of 40 within 1.22 s](../early-notices.md), beside the mix on light traffic | 2 s | met |
| submitting the 500; the p99 for one | [real switches](storms-on-many-machines.md): 7.9 s; 692 ms. An idle cluster takes the 500 in 1.6 to 3.4 s | 3 s; 300 ms | **missed** |
| a switch's memory | [89 to 91 MB](../switch-process.md) on `kestrel`, with 150 queries. A full link was not measured again | 96 MB; 128 on a full link | met for the first |
| the whole of CI | 16 minutes on 32 cores, 18 to 20 on 27 | 20 minutes | met, but not three times on one commit |

## The recorded storm

`lab bench storm-up --profile kestrel --fault kill-two --epochs 2 --recorded --oracle-seconds 0 --warm-up 4 --seed 664019`, in this order. The seed was new. No answer was wrong.

| commit | machine | `ok` | fewest switches | wait: median; slowest | CPU an epoch |
| --- | --- | ---: | ---: | --- | ---: |
| `66b090ad` | a new VM of 32 cores, which waited 1,216 core-seconds for its host in 325 s | **29%** | **none** | **15 s, and 3,852 answers had not come when it ended** | 67 s |
| `66b090ad` | 27 cores of another, whose host was quiet; a soak had the other five | 96.0% | 100% | 918; 1,970 ms | 60 s |
| `b3b961e4` | the same 27 | 97.8% | 100% | 1,149; 2,002 ms | 63 s |

**The first run collapsed, and kept no logs.** The other two were made to see whether that was a regression, and show none in the wait. They do not cancel it. Three survivors with under five cores each have no slack for a busy host ([R-10](../bugs/R-10-cold-switches-starve-coordinators.md)), but that cause is a guess. Slow page faults in a growing heap are another.
[An earlier commit](the-cheaper-merge.md) took 1,227 ms on 32 quiet cores, with 489 queries.

## Against `d24b93b8` and the baseline

`lab bench --epochs 8 --warm-up 8 --oracle-seconds 2 --seed SEED`: `wide` with real switches, in this order, on a quiet 32-core VM for each set of six. The old commits ran on Java 17. No answer was wrong, and no run admitted the whole mix.

| commit | seed | admitted | `ok` | switches | wait: p50; p99; max, ms | CPU an epoch, s | upstream, MB |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: |
| `d24b93b8` | 552101 | 497 | 100% | 100% | 311; 387; 391 | 21.2 | 199 |
| `66b090ad` | 552101 | 497 | 100% | 100% | 235; 267; 440 | 11.4 | 195 |
| `d24b93b8` | 552102 | 495 | 100% | 100% | 296; 718; 726 | 21.2 | 199 |
| `66b090ad` | 552102 | 498 | 100% | 100% | 239; 299; 493 | 11.1 | 196 |
| `d24b93b8` | 552103 | 497 | 100% | 100% | 295; 374; 377 | 20.8 | 198 |
| `66b090ad` | 552103 | 498 | 100% | 100% | 227; 281; 471 | 11.2 | 196 |
| `6eb0c89` | 552101 | 157 | 91.709% | 22.422% | 5008; inf; inf | 26.5 | 372 |
| `66b090ad` | 552101 | 497 | 100% | 100% | 236; 390; 407 | 11.6 | 194 |
| `6eb0c89` | 552102 | 158 | 100% | 100% | 253; 349; 360 | 14.0 | 55 |
| `66b090ad` | 552102 | 497 | 100% | 100% | 226; 246; 443 | 11.2 | 196 |
| `6eb0c89` | 552103 | 139 | 100% | 100% | 220; 346; 381 | 13.1 | 55 |
| `66b090ad` | 552103 | 498 | 100% | 100% | 230; 251; 252 | 10.7 | 192 |

Against `d24b93b8`, the coordinators take about half the processor time, the median wait is a fifth shorter, and the mix is admitted in 5.5 s in place of 21 to 24.
**Two things are worse.** The slowest answer came later in two pairs of three. And one submission's p99 rose from 0.46 to 0.53 s to between 1.1 and 1.3 s. Neither was traced in these runs.

## CI

| commit | cores | tests took | result |
| --- | ---: | ---: | --- |
| `b3b961e4` | 32 | 22:28 | three tests failed by chance: [slow disks](../starting-on-slow-disks.md), [a cheap query in a storm](../room-for-cheap-queries.md), and an attack that became two incidents |
| `90edb9b8` | 32 | 16:06 | failed on one compiler warning |
| `eba85b6d` | 27 | 20:00 | passed |
| `0beeb39f` | 27 | 17:49 | passed |
