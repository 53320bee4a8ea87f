# An ahead-of-time cache for coordinators

A coordinator's first epoch under load takes five times as long as a warm one, since the JIT compiler is still at work. Java 25 can load linked classes and method profiles from a cache, though not compiled code.

## Who trains it

A cache fits one JVM and one set of jars, and needs a run with real load.

- An operator's command would have had to repeat the lab's launcher, generator and mix.
- A coordinator that records its own first life pays for that in production, and has no cache after a crash.
- So `lab train` makes it, and both launchers use it if it is there. It can be shipped only together with a Java runtime, so the archive does not have it.

## What it gains

`lab bench --recorded --seed 408117 --warm-up 0 --epochs 7 --oracle-seconds 0`: recorded `wide`, three coordinators on 24 cores of a quiet AMD EPYC VM, before the merge was redesigned. Two runs each, alternately.

| | without | with |
| --- | ---: | ---: |
| the first epoch's last answer, ms | 1,223; 1,122 | 983; 815 |
| its CPU, s | 43; 47 | 37; 37 |
| the seventh epoch's last answer, ms | 202; 193 | 206; 182 |
| its CPU, s | 18.1; 17.7 | 16.3; 16.7 |

Training took 74 s there, and the cache has 100 MB.

**It did harm on starved cores.** With 200 switches and three coordinators on two cores, the slowest answer of the first three epochs took 2.1 and 2.7 s without it. With it that was 3.4 and 4.3 s, and switches were missing.
The cause was not traced. The profiles may start the optimising compiler at once, on cores that have no time for it. So the cache is not made by default.

Switches have no cache. They warm up on synthetic traffic, and a cache would count against their resident memory. That was not measured.
