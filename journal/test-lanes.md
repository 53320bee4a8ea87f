# Java 25, and CI in lanes

**Outcome.** `.ci/run` builds once, and runs about 230 jobs side by side, each on its own cores and in its own network namespace. It took 53 minutes on 32 cores. [The runs](#the-runs) are below.

## The problem

Maven runs a module's tests only after those of the modules that it uses, so most cores were idle for most of an hour. Where tests did run together they shared all cores and ports, and [failed by chance](bugs/K-18-tests-that-fail-by-chance.md).

## Options

| option | verdict |
| --- | --- |
| More of Surefire's forks | Not possible any more: with two forks, Surefire loads the test classes in Maven's own JVM. On Java 17 that failed with `UnsupportedClassVersionError`. It would also keep the modules' order, and pins nothing |
| Fixed lanes, each with its kind of test | Not built. The last lane to finish decides the time, so the split would need tuning whenever tests are added |
| One pool of cores, and a job takes as many as its kind needs | **Chosen.** The widest and longest jobs start first, and short ones fill the end |
| A Maven run for each job | Not built. Each would spend seconds on starting. A job calls JUnit's launcher directly, and the shortest takes 2 s |
| A range of ports for each job | Not built. It would touch every test's helper. A network namespace needs no change to any test, and also keeps packet filters apart |

The README's `mvn verify` is one job, in a copy of the tree, and has the formatter, Error Prone and NullAway. The other jobs are the tests that it leaves out.
Afterwards every test that JUnit can discover must be in exactly one report. So the runner's idea of the two tiers cannot drift from the build's unnoticed.

`ScenariosIT` asserts the 3 s deadline, and is now tagged `timed`. No test's limit or seed changed for the lanes. But a test now has 2 to 5 cores to itself, where it shared 32, and the processes that it starts size their thread pools by that.

## The runs

All are on one VM with 32 AMD EPYC cores.

| commit | cores | time | result |
| --- | --- | ---: | --- |
| `e5ead2d5`, 20 system jobs only | 3, shared with builds | 20 min | `CustomersIT` failed: a restarted switch was missing from its first epoch. Builds were running on its cores, which is the likely cause |
| `a261c722` | 19, with the other 13 busy | 29 min | **failed**, for the five causes below |
| `2c2ddf23` | 22, with the other 10 busy | 25 min | passed |

1. The count of tests missed 81. Surefire reports jqwik's tests under their class's simple name.
2. `EarlierReleasesIT` compared a rule's count of firing alerts, which is not stored.
3. `FullDiskIT` raced the switch's first statistics, after which its query does not fit. Its traffic now begins after the admission.
4. `LiveSourcesIT` gave 300 flows one stamp, which fell on an epoch's start, and stepped the clock while the listener was reading them. That looks like a clock of whole seconds, by our reading of the code. Avoiding that second was tried first, and a second reader judged that it eased the test. It now steps the clock only when every flow has been read.
5. Six seeded simulations [had been given other network delays](simulation.md#seeded-tests-that-pass-by-their-seed).

`mvn verify` is the longest job, at 9 to 10.5 minutes with coverage, and keeps only 2.6 cores busy. It is the floor until its modules stop waiting for each other's tests.

On two cores of that machine, with the other 30 busy, `mvn verify` in a fresh clone passed in 11 min 19 s at `9fff01c4`. Ten tests that had taken 80 s then moved to the second tier, but the next run, at `fc81b533`, took 13 min 39 s, with other builds on its cores.
**The aim of 10 minutes is not shown,** and needs a run on a quiet machine.

## Less work, not better packing

A run had grown to 20 to 23 minutes. We replayed its jobs' durations, each varied by 15%, through six schedules:

| order | narrow jobs fill gaps | strictly in order |
| --- | ---: | ---: |
| **widest, then longest (kept)** | 1,197 s | 1,209 s |
| timed jobs, then longest | 1,189 s | 1,213 s |
| timed jobs, then most core-seconds | 1,190 s | 1,191 s |

Perfect packing would take 1,170 s, so no order was worth a change. A quarter of the booked cores' time is idle, but lending it out would bring back tests that disturb each other.

The work is mostly JVMs that start. In one test of recovery, six coordinators took 108 processor-seconds, and 52 without the optimising compiler and the warm-up. Labs with little traffic now run so.
With that and [a cheaper start of TLS](starting-on-slow-disks.md), single runs on three cores took:

| job | before | after |
| --- | ---: | ---: |
| the longer of `RunbookIT` | 182 s | 96 s |
| four of `HistoriesIT` | 498 s | 267 s |
| `CustomersIT` and `EditIT` | 292 s | 183 s |
| four of the console's | 491 s | 354 s |
| `WindowsIT`, with other work on its cores afterwards | 223 s | 193 s |

The next whole run, at `90edb9b8`, took **16 min 6 s**. No test failed, but a compiler's warning ended `mvn verify` in its last module. That job had four cores in this run, and has five again, since there is time to spare.
A class-data archive for the tests' JVMs was not built: loading classes is about a fifth of a log process's start.

## Java 25

- Maven's toolchain finds the JDK, so Maven itself can stay on 17. Its error does not say what to install, so the build first runs `find-java`, which the launch scripts use too.
- `select-jdk-toolchain` is not marked as thread-safe, in 3.2.0 or 3.3.0, and warned 17 times in each build. `.mvn/jvm.config` hides that.
- Spotless runs in Maven's JVM, which cannot parse newer syntax. `./format` calls google-java-format on the new JDK. With long strings left alone, as Spotless had it, it changed no file.
- The workflow in `.github` now names Debian 13, which ships JDK 25. That has not been run.

## At 0.2.0

The whole build took 26 minutes on 28 cores at `1939f03f`, where 14 on 32 were wanted. It passed 4,961 tests and failed one, which was [a bug of the product](bugs/L-972-a-switch-that-disagrees-is-a-witness.md).
At `f9e5321b`, on all 32 cores, it passed all 5,001 tests in 24 minutes.

`mvn verify -Dquick` ran four times on two cores of a busy machine, as the code changed. The last passed, in 13.6 minutes, where 6 were wanted. Two of the others met changes that were then corrected.
The first found a race in `SeriesTest`, which deleted a folder file by file while the running coordinator removed it too. It now moves the folder away.

`ScenariosIT` runs four clusters at once, and has had eight cores in place of five since `091a7f3a`. Its limits are unchanged, but a second reader judged that less strict.
