# A switch in a process of its own, and a cold cluster's first epoch

**Outcome.** A switch's first epoch with the mix takes 40 to 51% of the processor time that it did, and an epoch three minutes later 76 to 84%. That costs 25 MB of memory.
**The target of 1.3 times a packed switch's time is missed:** it is 1.7 to 2.1 times, where it was 2.1 to 2.7. A large fleet's coordinators now touch their report memory before the first epoch. Its gain in waiting was not measured at full size.

## The problem

With [4,000 processes on 40 machines](runs/real-fleet-of-0.2.0.md), the machines were full for 50 s and 80% busy after five minutes, where packed switches took 42%.

## Method

One coordinator had 4,000 switches enrolled and about 20 connected. Its tuner was patched to multiply their progress, so that they sampled as in the whole fleet. All replayed the same switch of `kestrel,seed=271805,markers`, and one query was replaced each second.
The variants ran side by side, on four cores of a 32-core AMD EPYC VM that other work kept at a load of 20 to 80. Times are from `/proc`, by thread. A packed switch took 125 to 180 ms an epoch, which is near the real fleet's 168.
The packed switches also share their traffic here, which may flatter them. The harness was a throwaway.

Our first harness multiplied the progress before the tuner's check of it. The switches were then ignored as implausible, sampled little, and all took 400 ms or more. That hid most of the difference.

## The result

Traffic flowed first, and then 447 to 473 queries were admitted. The three figures in a cell are three runs, with 237,000, 305,000 and 142,000 records an epoch. Each is the mean of 12 packed switches, of two processes, or in the last two rows of one.

| CPU ms a switch | until the mix | its first epoch | each of the next two | each of epochs 4 to 9 | each of epochs 28 to 36 | peak MB |
| --- | --- | --- | --- | --- | --- | ---: |
| packed | 925, 1,041, 787 | 258, 265, 263 | 180, 197, 140 | 151, 181, 132 | 130, 174, 99 | |
| before | 6,895, 6,720, 5,925 | 1,195, 1,800, 1,720 | 630, 733, 738 | 451, 526, 459 | 278, 372, 271 | 103 |
| **now** | 5,795, 5,510, 5,285 | **615, 755, 685** | 430, 448, 400 | 316, 370, 328 | **234, 301, 207** | 124 |
| only the compilers' options | 5,850, 6,200, 5,470 | 770, 780, 770 | 405, 445, 475 | 343, 402, 370 | 267, 344, 247 | 113 |
| only the cheaper plan and fewer full collections | 6,700, 6,780, 6,470 | 870, 1,310, 1,340 | 520, 740, 655 | 412, 528, 447 | 261, 352, 234 | 107 |

In one earlier run, on fewer busy processes, the first epoch took 600 ms before and 400 now. A warm-up of 15 s in place of 3 then gave 580 and 380.

## Where the extra time went

After 90 s a switch took 330 ms an epoch, against 150. Of the difference, about 70 were the interpreter's, 50 the compiler's, 20 the collector's and 10 those of other threads.
[The optimising compiler alone](switch-process.md#the-choice) had been chosen for memory, "at no cost in CPU that showed over a minute". But most of a switch's code runs tens of times an epoch, so it stayed interpreted for many minutes: TLS, Netty, messages, the plan's compiler and the close.

| change | what it gains by itself |
| --- | --- |
| Both compilers, and the optimising one only after 100,000 calls | The first epoch 1,530 to 1,130 ms, and the next two 740 to 510. In another run early epochs took 880 ms with the default thresholds, and 643 with these |
| The quick compiler after 100 calls, and for shorter loops | Epochs 19 to 27: 259 to 227 ms |
| After 30 calls, and hardly any optimising of running loops, which had been 30% of that compiler's time | Epochs 4 to 9: 322 to 283 ms |
| No types of arguments recorded | Within the noise |
| A young generation of 6 MB | With 8 MB, the collector's 24 ms an epoch fell to 11 |
| A full collection after 8 MB of growth, not 2 | One of about 40 ms in seven epochs, where it was one in two |
| The protocol index is built from ranges, and the address trie fills its empty nodes at once | The protocol index had been 30 of the 71 MB that a switch allocated in nine epochs. The gain in time was within the noise |
| The monitors' thread sleeps | 1.2 ms an epoch |

Each row is one process against one, in one run, so a difference under a tenth says little. These runs began their traffic after the mix.
The demo's and the tests' switches, which have only the quick compiler, now take 8 to 11% more in their first minute.

## What lost

| option | result |
| --- | --- |
| Only the quick compiler | The cheapest start, but 372 to 436 ms an epoch for ever, and no full link |
| The optimising compiler alone, after 1,500 calls | Over twice the time in the first epochs, and no gain later, in the first harness |
| Libraries and rare code compiled once, without profiling, by making the optimising compiler give up on them | Three forms took 296 to 324 ms an epoch, against 284 without. We had expected most from this |
| No limits on inlining | 3 to 4% off the switch's own thread, for 12 MB more at the peak and a dearer first epoch |
| Vector loops from the start | No gain at this rate |
| No speculation, no loop transformations, or no replacement of running loops, with the optimising compiler alone | All slower |
| No profiles of branches | About 3% off the switch's own thread. It was not worth risking the packet path's code |
| Huge pages | About 7% off that thread. But [their first touch can stop a process](bugs/K-21-huge-pages-stop-a-coordinator.md), and this heap shrinks and grows |
| No warm-up | It saves 2.6 s before connecting, and doubles the first epoch |
| An ahead-of-time cache | One of 36 MB was made, but not timed. It holds no compiled code, the vector module keeps it from holding the module graph, and it fits one runtime. By the threads' times, class loading is at most a fifth of the start |

## Full links

| `dense,switches=6,seed=4417`, once each | before | now |
| --- | --- | --- |
| `FullLinkBenchmark`, one thread, epochs 3 to 8: million packets a second | 8.4 to 9.4 | 8.3 to 9.7 |
| `LiveLinkBenchmark`, four threads: millions dropped in a cold JVM's first three epochs | 55, 21, 18 | 10, 0, 0 |
| in its next seven | 42 | 0.9 |

The first pair ran side by side. The second ran in turn, at a load of about 80, which may explain its last row.

## What stands in the way

The switch's own thread takes 164 to 249 ms, against 92 to 165 when packed, and its compilers 21 to 31 after three minutes. The profile is flat. About 20 ms compile the plan, which packed switches do once for all, and only changing it in place would save that.
The rest is code that runs too seldom to repay the optimising compiler, the JDK's TLS where packed switches have a native one, and the entry barriers that each full collection arms. That a hundred private copies of the code miss the caches more is reasoned, since the VM has no counters.
A native image would share its code and need no warm-up. It was not tried.

## The coordinators' first epoch

`lab bench --profile kestrel --switches 1000 --recorded --smooth --coordinators 1 --seed 81733 --warm-up 0`, on three cores:

| | first epoch | second | fifth |
| --- | ---: | ---: | ---: |
| the workers, CPU ms | 2,439 | 2,388 | 2,232 |
| the optimising compiler | 2,242 | 3,296 | 547 |
| the last seal read, ms after the close | 614 | 333 | 169 |
| from there to the last proposal | 373 | 317 | 269 |

So [as before](the-first-epoch.md), cold code costs the merge little: about 100 ms, in which it also has no guesses. The late seals are the cold players'.

**Memory is what is cold on real machines.** In [a traced run](runs/real-fleet-traced.md#the-first-epoch) the first touch of chunks was 39% of the workers' samples. Each pool's use grew by 600 to 800 MB an epoch, and its reserve follows use, so it began with none.
An aggregator of 1,000 or more switches now asks for 2 MB for each of its share, up to a quarter of the pool, as soon as it knows the fleet. A fleet that stays idle pays that in resident memory.

| the same command | page faults in the first two epochs, as MB of 4 kB pages | the first epoch's wait, ms |
| --- | --- | --- |
| without, three runs | 308 to 368 | 1,061; 2,005; 2,356 |
| with, four runs | 4 to 8 | 2,141; 1,426; 1,450; 902 |

The waits are noise, at a load of 52 to 76. Page faults are also several times cheaper here than on those machines.

Keeping Protocol Buffers' writers out of `MessageSchema.writeTo` cut that method from 13% of the optimising compiler's time to 3%. The compiler then took as long on its backlog, so that was left out.

In the traced run four of five streams had the first epoch 660 to 1,060 ms late. No collection explains it. The quick one was in the client's site, so we suspect TCP's slow start on the others, which is only reasoned.
