# Modules, tiers of tests and static checks

**Outcome.** The coordinator is five modules, the lab is no longer shipped, and the split changed no behaviour: the simulation's traces of seeds 1 to 200 are
identical. `mvn verify` takes 250 to 271 s on two cores, where it took 37 minutes, and `mvn verify -Pslow` runs every other test. Error Prone's warnings and NullAway
fail the build.

All times are for two cores of a 32-core AMD EPYC VM (`taskset`), from a clean tree with the dependencies downloaded, while other work kept the load average between 8 and 27.
Each is a single run.

## The problem

A review found that `coordinator` held five subsystems in 21,000 lines, that six packages had over 20 classes, and that the operators' archive held the lab's 17,000 lines, fault injection and JMH.
A limit of 300 lines for a file had become a target, so classes were cut in two and shared their arrays. The one test command took over 20 minutes.

## The split

`coordinator` became `consensus`, `state`, `admission`, `aggregation` and `coordinator`, along seams that its imports already had. `lab` now depends on `cli`, and not the reverse, and
the tests on real processes moved to `system-tests`. About 200 classes were [renamed](earlier-names.md). All of it was one commit, `773209c7`, made while no other change was in progress.
The limit on lines is gone. `ArchitectureTest` holds the order of the modules, at most 20 classes in a package, and no circles.

The simulation hashes every message and every committed command with its time, and the hashes of seeds 1 to 200 were the same before and after. That covers the switch and the report path.
It does not cover the log, the API or the lab, so the whole suite was run on that commit: of 843 tests, 3 failed, and 11 were skipped for want of the sample captures.

| failure | cause | fix |
| --- | --- | --- |
| `CounterAuditTest`, twice: 67,015 counters, over the budget of 64,000 | It names the arrays that are not counters in strings, which the renames missed | The new names; it then found 60,696 |
| `ArchitectureTest` | The move made a circle between `lab.launch` and `lab.switches` | `Input` moved |

Names in strings were the one weakness of a mechanical rename. The JVM's options name methods too, and the JVM ignores a name that matches nothing, so `ArchitectureTest` now checks those.

## Tiers of tests

The first tier has every unit test that is not tagged `slow`, and the `*IT`s that are tagged `smoke`. The second is its complement, so no test can fall between them.
An `*IT` is slow unless it says otherwise, because nearly all wait for real epochs. The one smoke test is `FailoverIT` (60 s). It runs 3 coordinators and 6 switches, kills each
coordinator and then all, and checks every answer against the oracle. A test that is named on the command line always runs, since a filter that silently ran nothing would be worse than a slow build.

| step | `mvn verify` |
| --- | ---: |
| every test, one module at a time | 37 min |
| sweeps of the simulation, statistical trials and all `*IT`s but one in the second tier; static checks added; modules built in parallel | 370 s |
| one new 50 s sweep and one 10 s study tagged; test JVMs without the optimizing compiler | 302 s |
| four more tests tagged; the lab's tests in two JVMs | 250 s |
| the same, with 15 more tests (789) | 271 s |

One more test, of 20 s, was tagged after the last of these runs. Leaving out the optimizing compiler saved less than we guessed. The long tests became slower by up to a factor of two, so the second tier keeps it. Maven's own JVM does better without it:
compiling with the static checks fell from 129 s to 84 s. We kept those checks in the first tier, as a check that only CI runs is found too late.

The time of `.ci/run` on 32 cores was reasoned, not measured here. The tests in `system-tests` took 26 minutes one by one, mostly waiting, and run four at a time there, except for [those with time limits](bugs/K-18-tests-that-fail-by-chance.md).
Both tiers have grown since, and [contributing](../CONTRIBUTING.md#build-and-test) has their present times.

## Static checks

With its warnings on, Error Prone made about 400 findings, and NullAway 613 in the product and the lab.

- **117 were mixed operators without parentheses,** mostly shifts and masks. Error Prone's own patch added them.
- **Ten checks are off,** each with its reason in `pom.xml`. They made about 230 findings, nearly all of deliberate practice, such as comparing immutable snapshots by identity.
  `FutureReturnValueIgnored` is the doubtful one: most of its 41 findings are Netty's writes, but a few are scheduled tasks.
- **NullAway found one defect.** A request for a query's latest answer passed null on as the reply's body if that answer could no longer be read. It now gets a 404.
- **`requireNonNull` is safe only where the value was dereferenced anyway.** We first put it round arguments and results too, and three of those values were rightly null.
  Reading the diff found two, and the simulation the third, before any was committed to the main branch.
- **Many fields are set when an epoch opens,** and not in the constructor. They carry `@SuppressWarnings("NullAway.Init")`, so NullAway does not protect them. Tests are not checked for nulls.

## Coverage

The first tier's unit tests run 83% of the product's 25,800 executable lines: 94% or more of `core`, `language`, `wire`, `agent`, `state`, `admission` and `aggregation`, but 32% of `consensus` and 27% of `cli`.
Those two are tested in processes of their own, which JaCoCo does not see. We set no threshold.

## The lab's ports

A lab took ports from 17,000 up, below Linux's default ephemeral range. On a VM whose range was 16,384 to 32,767, `ScenariosIT` failed, because outgoing connections could take the lab's ports.
`PortBlock` now reads the machine's range and avoids it. It also avoids the default range, which a lab's network namespaces have whatever the machine's is.
In one run of `ScenariosIT` in a network namespace with that VM's range, all four labs started and no answer was missing. That run still failed, on an unrelated criterion of `churn`:
89.3% of the cancelled capacity came back.

`StolenKeyIT` once could not bind the port of a coordinator that it had just killed. The lab took a process for ended once it had no memory, but Linux frees a process's memory before it closes its sockets.
With a killed process of 400 MB, binding failed in 20 of 20 tries under that rule, and in none when waiting for the zombie state, which the lab now does. The test is unchanged.

## Speed before and after the split

Three alternating runs on a 32-core AMD EPYC VM, of JMH's `PacketPath -p queries=500 -wi 8 -i 4` with a switch's JVM options, and of `MergeBenchmark -wi 2 -i 3`.

| millions a second | before (`7de225f`) | after (`773209c`) |
| --- | ---: | ---: |
| packets | 3.47, 3.27, 3.27 | 3.58, 3.57, 3.21 |
| reports decoded and merged | 11.8, 13.5, 12.6 | 12.4, 12.2, 12.4 |
| reports merged | 44.2, 43.6, 44.8 | 42.7, 40.2, 42.3 |

The last row is 4.5% lower at the median, and lower in every pair. Each run draws new traffic, and JMH's own error is wider than that.

## What 0.2.0 added and removed

These are lines of Java under `src/main`, by `git diff -M --numstat 2fe60105 fc993a9e`. Leaving out the lab, **the source grew by 23,300 lines.** We did not separate the new features' part of that.

| module | added | removed | mostly for |
| --- | ---: | ---: | --- |
| `aggregation` | 6,130 | 985 | sites, the short merge, cheap revisions, ranges, standby collectors |
| `coordinator` | 5,716 | 1,650 | series, the overview, alerts and routes |
| `agent` | 4,134 | 495 | the gate, the spool, sites |
| `traffic` | 3,827 | 3,860 | XDP and stated facts, in place of guesses |
| `state` | 2,947 | 91 | history |
| `cli` | 2,962 | 464 | `apply`, `setup`, series |
| `core` | 2,433 | 325 | the new kinds of query |
| `admission` | 1,581 | 289 | chosen thresholds, the start's price |
| five smaller ones | 2,243 | 473 | |
| `lab` | 6,430 | 1,636 | sites, the rough fleet, the one checker |

`traffic` was meant to end 1,500 lines shorter, and is as long as it was. Several older designs still stand beside their successors: one provisional merge, revisions by a whole merge, and the reserve for floods of small packets.
