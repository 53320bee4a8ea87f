# A switch in a small process that starts warm

**Outcome.** A switch process peaks at about 88 MB, where the JVM's defaults took over 150, chiefly because it runs the optimising compiler alone. That makes new code slow, so a switch runs synthetic traffic for up to 3 s before it connects.
**The goal of 64 MB is not met, and the first epoch still takes five times as long as a later one.**

[Later work](a-switch-by-itself.md) brought the quick compiler back, and gave 25 MB for processor time.

The parts, in the order of the work:

1. [A switch in a small process](#a-switch-in-a-small-process)
2. [Warming a switch up](#warming-a-switch-up)

## A switch in a small process

### The problem

Each of 4,000 switches is a process of its own, which may keep 96 MB resident (the goal is 64). It needs
the optimising compiler, since a busy one counts millions of records a second. A JVM left to itself took
over 150 MB.

### How it was measured

`lab up --profile kestrel,seed=1,switches=12 --coordinators 1`, with the standard mix offered. On so few
switches 77 of its 500 queries were admitted. The 12 switch processes were then restarted from their
`command`, two with each set of options, and read from `/proc` after 60 s. OpenJDK 17.0.15, on a 32-core
AMD EPYC VM shared with other work. Each figure is one process; the two of a row had different traffic.
`lab fleet usage --data DIR` shows the same figures for any lab.

| options | resident MB | peak MB |
| --- | --- | --- |
| the JVM's defaults | 152, 156 | 152, 156 |
| A: serial collector, 2 MB young generation, two compiler threads, native heap trimmed every 5 s | 92, 95 | 96, 99 |
| B: A, with unpooled Netty buffers and a heap kept close to what is live | 88, 83 | 91, 90 |
| B with a class-data archive of the switch's own classes | 81, 81 | 85, 84 |
| B with less inlining | 90, 84 | 92, 90 |
| **C: B with the optimising compiler alone, no tiers** | **74, 74, 73, 73** | **86, 86, 79, 76** |
| C with the archive | 70, 73 | 70, 73 |
| the same, and no inlining of Netty and big-number arithmetic | 72, 70 | 76, 79 |
| the same as "C with the archive", with one malloc arena | 70, 70 | 82, 81 |
| the same, with 64 arenas | 71, 70 | 71, 72 |

### The choice

C, in `deploy/jvm/switch.options`. The launch script and the lab read that same file.

Every row also has a lean start: `SwitchProcess` and `LabSwitch` are main classes of their own, and the
agent's manifest names the only jars that they open. That was done first, and its share was not measured.

The surprise was the first compiler tier. Dropping the *optimising* compiler is the usual way to a small
JVM, but dropping the *quick* one saved over 10 MB here, at no cost in CPU that showed over a minute. The
price (reasoned, not measured) is that new code runs interpreted for longer.

Wrong guesses:

- That class-data sharing would matter most. On top of C it saved about 2 MB, and under a second of CPU at
  the start. An archive is tied to one JDK build and one set of jars, so it would have to be made on each
  machine. We left it out. The JDK's own archive is in use.
- That malloc arenas would. With periodic trimming their number made no difference. The launchers still
  set `MALLOC_ARENA_MAX=2`, for JDKs that lack `TrimNativeHeapInterval`.
- That less inlining would lower the compiler's peak. It did not, measurably.

The goal of 64 MB is not met. About 23 MB of each figure is the JVM's own mapped files, which all the
processes of a machine share. These runs did not fill the 2.5 MB send buffer, and full counter tables
were not checked for.

### Many processes on two cores

Compiling is most of what a young JVM does. `lab up --profile demo` pinned to two cores, while the rest
of the machine was overloaded, one run each:

| | until all were connected | CPU of 3 coordinators | CPU of 16 switches |
| --- | --- | --- | --- |
| with the optimising compiler | 50 s | 54 s | 44 s |
| with the quick compiler only | 31 s | 29 s | 29 s |

So the demo, and a lab with fewer cores than coordinators, use the quick compiler only.

### The peaks

On `kestrel` a quarter of the 4,000 processes passed 96 MB at some moment, up to 114. A run of 90 s did not show it: its
peaks were 77 to 86 MB. Code that runs a few times a second is compiled only after many minutes, so we hurried that with
`-XX:CompileThreshold=300`, sampled resident memory every 50 ms, and laid it beside `-XX:+PrintCompilation`.

The packet path was not the cause. Single compilations of class loading, TLS, Netty's pipeline, protobuf's parser and
`Program`'s constructor each took 15 to 29 MB, with all that they inline.

`lab up --profile kestrel,seed=1,switches=8`, with churn and that threshold, for 130 to 170 s:

| options | queries | peak MB |
| --- | ---: | --- |
| as before | 234 | 97 to 108 |
| a limit of 8,000 nodes on any compilation outside the packet path | 234 | 92 to 99 |
| no inlining of those libraries | 234 | 85 to 90 |
| the same, with the whole mix | 500 | 99 to 104 |
| **and protobuf's largest methods not compiled at all** | 500 | **87 to 90** |

At the usual threshold, with 500 queries for 100 s, each switch was run both ways. Peaks were 86 to 95 MB before and 82 to 90
after. CPU outside the compiler was 7% higher in sum, but single switches differed by up to a third either way on the overloaded
machine, so that may be noise. This has not been repeated on 4,000 processes.

### The peaks again

On 4,000 processes with the whole mix, nearly all still peaked above 96 MiB, at 104 in the median. So we ran five `kestrel` switches at equal rates,
with 500 queries submitted before the traffic and churn, and laid resident memory beside the compiler's log again. Figures here are in 10⁶ bytes,
in which the limit of 96 MiB is 100.7. Each is one process.

Of about 90 MB at rest, 20 were the heap, 16 class metadata, 14 the JVM's library, 12 its class archive, 10 the C heap and 6 code. The largest steps on top
were compilations of `Meter.measure` with all its stages inlined (7 to 11 MB), and of the classifier's builders (4 to 7), which churn makes hot after some minutes.

| for 150 s, with `-XX:CompileThreshold=2000` | at rest | peak | JMH `PacketPath`, 500 queries, million a second |
| --- | ---: | ---: | ---: |
| as before | 88 | 96 | 6.1 |
| A: old programs held weakly, and the class archive not moved | 85 | 92 | |
| old programs held weakly, and no class archive | 84 | 90 | |
| A, a 1 MB young generation, a tighter heap, no escape analysis | 82 | 89 | |
| B: A, a tighter heap, no type profiles of arguments | 83 | 93 | |
| B, with less inlining everywhere | 84 | 87 | 5.8 |
| B, no inlining of whole classes near the packet path | 84 | 89 | 5.4 |
| the same, with less inlining and fewer loop transformations | 83 | 86 | 5.8 |

The last three cost speed, or seemed to: JMH's errors were 0.2 to 0.5. We kept A and the tighter heap, and named only methods that are called once for
a batch, a block or a plan. Two JMH runs each way gave 6.0 and 5.3 with that, and 6.1 and 5.5 without, which is within their errors.

| for 7 minutes, at 150,000 records a second (one switch 105,000) | at rest | peak |
| --- | ---: | ---: |
| the old options, at the usual and the low threshold | 84, 86 | 94, 94 |
| **the new, twice at the usual threshold and once at the low** | **82, 82, 84** | **86, 86, 88** |

Both rows hold old programs weakly. The peak is now 4 MB above the rest, where it was 8 to 10. **The fleet's 104 MiB was never reproduced here**: the highest
was 100 MB, or 95 MiB. That the same compilations made it, later in a 25-minute run, is a guess. `JvmOptionsTest` fails if a method named in the options is renamed.

## Warming a switch up

**Result.** Before a switch process connects, it runs a real `Switch` through up to 16 epochs of synthetic traffic, for at most 3 s. The first epoch of real traffic then takes
a quarter of the time that it did. That is still five times a later epoch's, so **"as quick as any other" is not reached**. Resident memory is no higher.

### The problem

A switch uses the optimising compiler alone, [to save memory](#a-switch-in-a-small-process-that-starts-warm), so new code is interpreted until it is compiled. With 4,000 processes on shared machines, the first epochs under the
standard mix took 2 to 3.9 s to answer and lacked switches. A process that has waited for hours on an idle link is just as cold.

### The design

`WarmUp` gives a `Switch` a virtual clock, `SyntheticTraffic`, and a `SyntheticCoordinator` in memory. That hands out a plan of 150 queries of every kind, changes it twice, acknowledges frames, and answers progress with tuning.
It also encrypts what the switch sends, which compiles the JDK's AES. So decoding a plan, compiling it, counting, sweeping, the close and the sender all run as they will later.

Most batches have 24 records instead of 256, because the JVM compiles a method after a number of calls. The first epoch is a tenth of the others, so that a warm-up that is cut short has still closed an epoch.

The source's decoder and the socket code are not warmed.

### Measurements

All are from a 32-core AMD EPYC VM with OpenJDK 17, shared with other work (load 12 to 22), and the options of `deploy/jvm/switch.options`.

One `kestrel` switch's meter with the mix, on two cores, in a throwaway harness that also runs the coordinators' tuner, which stays cold. Milliseconds of elapsed time for epochs of 70,000 records:

| | warm-up | compiling the plan | epoch 1 | 2 | 3 | 5 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| without | | 593 | 900 | 282 | 263 | 146 | 60 |
| with | 3,019 | 147 | 256 | 128 | 67 | 49 | 40 |
| with, again | 3,017 | 109 | 191 | 79 | 47 | 38 | 36 |

Real processes, on four cores with their coordinator, one run each. The warm-up was then limited to 3 s of processor time.

```
highwater lab bench before-traffic --profile kestrel --switches 6 --coordinators 1 --seed 11 --switch-jvm=-Dhighwater.warmUp.ms=0
```

| | switches in the first three answers | longest wait in each | processor time beyond the usual, for each switch | peak resident MB |
| --- | --- | --- | ---: | --- |
| 6 switches, without | 50%, 100%, 100% | 1.9, 1.2, 0.8 s | 2.9 s | 87 to 92 |
| 6 switches, with | all | 1.8, 0.8, 0.9 s | 0.8 s | 88 to 90 |
| 16 switches, without | 31%, 69%, 81% | 4.1, 2.3, 2.0 s | 1.4 s | 87 at most |
| 16 switches, with | 94%, 100%, 100% | 3.2, 1.2, 1.1 s | 0.3 s | 87 at most |

**None of these met 1.5 s in the first epoch.** The fleets are so small that the mix, admitted without traffic, overloads their uplinks. So the runs also had degraded answers throughout, and waits of 0.7 s or more when warm.
The lab's generator, which runs in the switch, is cold too. Nothing was measured with 4,000 processes.

### What lost, and wrong guesses

- **A limit on processor time,** at first 3 s. It seemed the fair one for a shared machine. But it does not bound how long a restarted switch is missing, and the fault tests allow that 10 s. When the VM was busy it also ended the
  warm-up after one epoch of 16, and the first real epoch took 870 ms where a cold one took 1,360. The limit is now on elapsed time. Where many processes start on one machine at once, each gets less done in it, so raise it there.
- **Warming up in the demo.** Its 16 switches and 3 coordinators on two cores were connected after 18 s without a warm-up, 22 s with one epoch of it, and 30 s with 3 s of processor time. The demo uses the quick compiler, which is done within
  an epoch, so the lab skips the warm-up wherever it uses that compiler.
- **That synthetic traffic would mislead the compiler** and have everything compiled twice. About ten branches are first taken by real traffic, and cause recompilations. A filter on both ports removed the worst, which was in the classifier.

## A heap that never stopped growing

A switch's old generation was 99% full at 24 MB, with 15 MB live. Java 25's serial collector enlarges it before it collects it: a small program with the switch's options, and 1.4 MB live, reached 437 MB.
An epoch's filters and plan are promoted, so every earlier figure of resident memory held only for a short run.

`HeapTrimmer` now asks for a full collection once the heap has grown by 2 MB, or by 12 on a fast link. One switch of `lab bench --profile kestrel --switches 2` then stayed between 90 and 97 MB for 90 s, with a peak of 99.5.
Without it, one had 103 after 40 s. A full link peaked at 122 MB in a run of six epochs, with a profiler loaded. **So the 96 MB is not met at the peak.**

A collection took 35 to 70 ms at a load of 50. That is longer than a capture's rings hold on a full link, where it should come every 5 to 10 epochs. Reusing an epoch's arrays would make it rarer.

## A warm-up that was never freed

A heap dump held six key indexes, where a switch has four. The warm-up ran on the main thread, whose thread-local working space kept its last tables and plan. It now has a thread that ends.
The dump also held the JDK's 100 public authorities, which Netty loads and a switch never trusts. The peak came from one compilation, of 12 MB, when the first real pairs were packed (`-XX:CompileCommand=MemStat`).

`lab bench --profile kestrel --switches 3 --coordinators 1 --seed 11`, with about 150 queries and their churn. One run each, read from `/proc` for 85 s or more, on three cores of a machine with a load of over 100.

| | live heap, MB | resident | peak of each switch |
| --- | ---: | --- | --- |
| before: two switches, with about 2.5 MB of the JVM's own tracking | 14 to 15 | 94 to 100 | 99, 100 |
| the warm-up freed, and no public authorities | 10 | 86 to 94 | 95, 96, 97 |
| and no compilation over 5 MB | | 86 to 91 | **89, 90, 91** |

So the 96 MB is met there. A fleet of 4,000 has three times the queries, and was not measured.

## Eighty cold processes on one machine

A fault test gives 400 queries to 4,000 light switches in 80 new processes on 32 cores, and kills a coordinator. At `b3b8cf2e` it failed: the switches took most cores for 19 epochs, and ten epochs had none of them.
Each process compiles for itself. The same test with 750 switches on six cores compared these, side by side and once each.

| options | epochs that lacked switches | switches' cores at the end |
| --- | ---: | ---: |
| as they were | 4 | 2.0 |
| vectors on demand | 3 | 2.5 |
| and a single switch's limits on inlining | 2 | 2.2 |
| those, and compilers at a higher priority, which needs root | 0 | 2.3 |
| **those, and no unrolling, vectorizing or on-stack replacement** | 0 | 2.5 |

At `c21cf7bd` the lab used the last where 500 or more switches are packed into more processes than there are cores. Warm switches may take up to a quarter more processor time with it.

**At full size the test still failed,** in one run on another machine, whose host withheld about three cores. All 400 queries were admitted, and the switches were busy for 8 epochs. But six first answers had no switch, and one took 4.2 s. Revisions had them all.
So the options were removed again: they did not make the test pass, and live storms already lack processor time for their switches.
