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

## With faults

```
lab/promises/soak.py DIR
```

One run at `f3a83809`, with seed 403105: three coordinators, and 91 switches in four processes, one of which had a single switch. It had three cores, which builds and other tests shared, on a machine with a load average of 18 to 110.
In the hour 3,213 queries were saved and 3,172 cancelled, and lists were changed 319 times. Thirty switches were paused for three minutes six times, and thirty others were dead for two minutes six times.
The leader was paused for 5 s six times. The coordinators were restarted in turn from the seventh minute on.

**It passed: memory, disk and upstream bytes stayed flat, and no answer was missing.**

| medians | first third | middle third | last third |
| --- | ---: | ---: | ---: |
| the three coordinators' live heaps, MB | 85 to 96 | 91 to 103 | 92 to 105 |
| their resident memory, MB | 856 to 1,068 | 1,021 to 1,125 | 1,055 to 1,159 |
| their disks, MB | 2.4 to 2.5 | 2.8 to 3.1 | 3.2 to 3.3 |
| the live heap of a process of 30 switches, MB | 36 to 37 | 37 to 39 | 38 to 39 |
| its resident memory, MB | 280 to 306 | 281 to 306 | 279 to 301 |
| the single switch's live heap and resident memory, MB | 10, 83 | 10, 84 | 9, 84 |
| upstream bytes of all switches, kB a second | 253 | 260 | 262 |

Threads and open files were level too. The disks gained 0.4 MB in each third, which we take to be the audit log. It is limited to a million entries.
Class histograms showed two things still growing at the end, and both have a limit: the outcomes of commands (20,000) and the cache in `PairLevels` (8,192).

After the leader's pauses the longest wait was 1.2 s. **In 5 of 722 epochs an answer came after 3 s,** the latest after 7.6 s, and in one of them 33 answers were `no_data`. The other 27,728 were `ok`.
None of those epochs had a fault of a coordinator. Two came while a build and a fuzz test ran on the same cores, and all three coordinators logged pauses of about half a second. Three came while another cluster and unit tests did.
So the run says nothing about the deadline, and the script allows 10 s.

### Why a process of many switches grows

`lab bench churn --switches 100 --switches-per-process 100` ran beside the soak's last minutes, with seed 295565, and with the JVM's log of collections on. It ends `FAILED`, because so small a fleet admits only half of the mix.

| after | resident, MB | heap that the JVM had reserved, MB | in use after a young collection, MB |
| --- | ---: | ---: | ---: |
| 1.5 minutes | 715 | 1,045 | 354 |
| 3.5 minutes | 880 | 1,045 | 350 |
| 10 minutes | 1,201 | 1,045 | 436 |

A full collection then left 229 MB. So resident memory rises as the collector comes to use all of the heap that it took at the start, which is five times what is live. That makes 12 MB a switch,
where the run that raised the question had 10 MB. The lab lets such a process take 16 MB a switch. It was not run again with 1,000 switches.

## With faults, near the end

One run of `lab/promises/soak.py DIR` at `7ec0fab6`, with seed 258997, on two cores that other tests shared, at a load average of 27 to 230. It saved 3,189 queries, cancelled 3,148, changed lists 316 times, and had 21 faults.

**It passed.** All 27,734 answers were `ok`, and the slowest was read after 1.5 s.

| medians | first third | middle third | last third |
| --- | ---: | ---: | ---: |
| the three coordinators' live heaps, MB | 84 to 87 | 90 to 95 | 93 to 99 |
| their resident memory, MB | 819 to 971 | 926 to 1,054 | 830 to 892 |
| their disks, MB | 3.2 to 3.5 | 3.7 | 4.0 |
| the live heap of a process of 30 switches, MB | 37 to 39 | 38 to 41 | 39 to 41 |
| upstream bytes of all switches, kB a second | 264 | 259 | 260 |

The coordinators' heaps rose by 4 MB in the last third, which the script allows. What grew was not looked into.

A run before it, at `a7807149` with seed 307505, gave no verdict. One heap histogram failed after 22 minutes, which ended the script's measuring, and it was stopped after 45. The script now goes on.

## On the new paths

One run of `lab/promises/soak.py DIR` at `66b090ad`, with seed 299361, at a load average of 4 to 117. The script now has windows, limits, thresholds by label, notices, edits and alerts.
It saved 2,561 queries, cancelled 2,517, made 256 edits, delivered 347 alerts, and had 21 faults.

**It failed: an answer waited for 13.2 s, where the script allows 10. Memory, disk and wait were flat within its limits, and the three steady queries lacked no epoch.** It does not count answers again.

For its first 13 minutes it had two cores, which were full whenever we looked, while CI ran on the others. Its JVMs had been sized for five.
In that time 59 epochs had an answer after 3 s, 136 answers were `no_data`, and a restarted coordinator took 440 s to catch up ([R-10](../bugs/R-10-cold-switches-starve-coordinators.md)). That put the first faults behind their schedule.
We then gave the same run a third core, and CI ended a few minutes later. In the remaining 47 minutes all 24,813 answers were `ok`, and the slowest was read after 1.9 s.

| medians | first third | middle third | last third |
| --- | ---: | ---: | ---: |
| an epoch's longest wait, ms | 1,780 | 170 | 120 |
| the three coordinators' live heaps, MB | 111 to 115 | 101 to 113 | 108 to 121 |
| their resident memory, MB | 871 to 913 | 843 to 912 | 860 to 888 |
| their disks, MB | 5.2 to 9.9 | 4.8 to 5.1 | 4.8 to 5.0 |
| the live heap of a process of 30 switches, MB | 28 to 30 | 27 to 30 | 27 to 31 |
| upstream bytes of all switches, kB a second | 229 | 284 | 289 |

The coordinators' heaps rose by 6 to 7 MB in the last third. Most of that is arrays of longs, which grew with `RowWriter`'s buffers for distinct counts. A thread keeps those after a cancel, until they pass its limit. The hour did not reach that limit.

A trial of five minutes came before, at `674182de` with seed 663392, on two cores. It ends `FAILED`, since it is too short to have samples in every third, and memory was still rising. One epoch of 65 was late, at 3.1 s.
