# An hour's soak

```
./highwater lab bench soak --switches 400 --queries 150 --switches-per-process 100
```

One run at `977a05e`, with seed 15588. The three coordinators, the switches, their generators and the clients shared one 8-core AMD EPYC VM
with 32 GB. It ran for 720 epochs with 120 s of retention, and one query was cancelled and one offered every second.

**Memory, disk and wait stayed flat. The scenario still ends `FAILED`, because not every query was admitted.**

| medians | second quarter | last quarter |
| --- | ---: | ---: |
| a coordinator's resident memory | 1,084 MiB | 1,037 MiB |
| its disk | 11 MiB | 12 MiB |
| the resident memory of a process of 100 switches | 672 MiB | 672 MiB |
| an epoch's longest wait | 100 ms | 91 ms |

| | |
| --- | --- |
| admitted at first; arrivals admitted | 141 of 150; 3,358 of 3,634. Every refusal was for a busy switch's uplink |
| answers `ok`; contributing | 100% of 98,208; 100% |
| wait: p50, p99, max | 90, 223, 459 ms |
| missing answers; failed requests | 0; 0 |
| p99 to acknowledge or refuse | 207 ms with the opening burst; 44 ms during churn |
| coordinator CPU and upstream bytes, an epoch | 3.9 s; 10 MB |
| checked for form and planted keys; whole; wrong | 98,783; 2,314 in 17 epochs; 0 |

The same command failed at about `73a517d`: a coordinator's memory rose from 1,657 to 2,247 MiB and its disk from 12 to 18, and 32,247 answers
were never read. None of that came back.

This is a tenth of `wide` with under a third of the mix, and an hour cannot show a slower leak.

## Again, after the first fixes

One run of the same command, with seed 965134, at `270c33cf`, which is before the last resort and the pacing of links. It shared a machine of 32 cores with builds and
other tests, at a load average of 25 to 70, and had 17 of those cores for its last 20 minutes. It had no faults.

**Memory and disk stayed flat. It ends `FAILED`, because not every query was admitted, and because the wait rose.** The other work grew meanwhile, so the run does not show whose fault the wait is.

| medians | second quarter | last quarter |
| --- | ---: | ---: |
| a coordinator's resident memory | 1,939 MB | 1,978 MB |
| its disk | 9 MB | 9 MB |
| the resident memory of a process of 100 switches | 1,045 MB | 1,073 MB |
| the wait | 60 ms | 86 ms |

It admitted 143 of 150 queries at first, and 3,481 of 3,636 arrivals. All 101,710 answers were `ok`, with every switch, and the slowest was read after 358 ms. None was missing, and none of the 3,258 that were counted exactly was wrong.
