# The redesigned report path and packet path, at full size

An otherwise idle 32-core AMD EPYC VM with 128 GB, a fresh one for each group. `R` is `--recorded --seed 408117 --oracle-seconds 0`. That seed's storm was also used to find the faults below.
Recorded answers were compared with their recording, and not counted exactly. **No run had a wrong or missing answer.** [The starting point](../recorded-loads.md#the-starting-point) has the figures before.

## A storm on `kestrel`, with two of five killed

`lab bench storm-up --profile kestrel --fault kill-two R`. Each coordinator is pinned to 4 or 5 cores, so the survivors have 14 or 15.

| commit | the storm before the kill | from the kill on | fewest switches | `ok` | CPU an epoch |
| --- | --- | --- | ---: | ---: | ---: |
| `8235c20a` | 2.0 to 2.8 s | the last resort in all nine epochs | 0.65% | 67% | 91 s |
| the same, with the AOT cache | 1.7 to 1.9 s | the same | 0.59% | 68% | 85 s |
| `3d1644f6` | 1.0 to 1.3 s | 2.5, 1.5, 1.6, 1.5, 3.5, 1.3, 1.6, 1.2, 1.3 s | 100% | 99.1% | 59 s |

`8235c20a` already merged ahead, sent fewer messages and decoded pairs faster, and that did not stop the collapse. Its logs showed two other causes:

- The 40 busiest switches sealed 1.4 s after the close, with no fault, since their uplinks were full. The merge itself took 0.5 s. See [the size of the close](../pair-bands.md).
- After the kill, a provisional merge, the whole merge, the last resort and a revision shared five cores, and none ended in time. The remedies were the load. See [one merge for a large epoch](../merge-ahead.md).

The two fixes were measured only together. In the last run the host withheld 34 CPU-seconds.

## Other runs

| commit | `lab bench` | admitted | `ok` | fewest switches | wait: median; slowest | CPU an epoch |
| --- | --- | ---: | ---: | ---: | --- | ---: |
| `8235c20a` | `--warm-up 0 --epochs 7 R`, last three epochs | 495 | 100% | 100% | 224; 241 ms | 13 s |
| `1a5e699b` | `storm-up --seed 774013 --warm-up 6 --epochs 9 --start-seconds 65`, real switches: passed | 496 | 100% | 89% | 293; 2,146 ms | 24 s |
| `1a5e699b` | `storm-tenfold --fault kill-one R` | 495 | 72%; 69.7% at worst | 99.88%, with 93.8% of the traffic | 1,942; 2,742 ms | 35 s |
| `1a5e699b` | `--profile sampled R` | 87 | 100% | 100% | 111; 129 ms | 9 s |
| `1a5e699b` | `--profile growth --non-voters 3 R` | no result in 300 s | | | | |
| `1a5e699b` | `dense --switches 6`, twice, before admission's refit | 139; 140 | 100% | 100% | 73; 278 ms | 5 s |
| `3d1644f6` | the same, after it: **the switches fell behind** | 223 | 55% | 0% | 1,681 ms; no data | 8 s |
| `3d1644f6` | `--warm-up 4 --epochs 6`, real switches | 497, in 2.8 s | 100% | 100% | 254; 441 ms | 14 s |
| `3d1644f6` | `--profile kestrel --coordinators 5 --fault kill-leader R` | 489 | 100% | 100% | 394; 850 ms | 35 s |
| `3d1644f6` | `botnet --coordinators 5 --fault kill-one R`: passed | 489 | 100% | 100% | 550; 1,102 ms | 40 s |
| `3d1644f6` | `--profile carrier --coordinators 5 R` | 295 | 100% | 100% | 203; 257 ms | 20 s |

With real switches, one query during churn took 119 ms at the median, and 950 ms at worst of 55.

## Calm `kestrel`, before and after

`lab bench --profile kestrel --coordinators 5 --warm-up 4 --epochs 5 --recorded --seed 590231 --oracle-seconds 0`, a new seed, three times each and alternately. All answers were `ok`.
The host withheld 51 to 415 CPU-seconds from the old code's runs and 1 to 131 from the new, which flatters the new.

| | admitted | wait: median, ms | slowest, ms | CPU an epoch, s |
| --- | ---: | --- | --- | --- |
| `daf08ce4` | 496 | 578; 677; 518 | 1,408; 786; 592 | 53; 50; 40 |
| `fe405432` | 495 | 479; 481; 392 | 632; 638; 630 | 36; 36; 29 |

## At `9c66c775`

- The storm with two killed, on the new seed 590231, passed: 495 admitted, 99.0% `ok` and every switch. Its first epoch took 1,513 ms, the kill 1,606, and the others 660 to 976. The host withheld 134 CPU-seconds.
  Seed 408117 was not run again, so whether its 3.5 s is gone is unknown.
- `dense` keeps up again, with a table update priced at 60 ns in place of 15: 175 admitted, all `ok`.
- `storm-up --seed 774013` with real switches passed again, in 2,072 ms. But up to 2.6% of the switches missed revision 0, and on average 21% of the traffic. The generators share the machine.
