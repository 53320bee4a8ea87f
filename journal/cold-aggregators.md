# Cold aggregators

A coordinator's first merges take two to three times as long as later ones. When two of five came back in a storm, one answer [took 3.5 s](runs/the-redesigned-paths.md).
Compiling only the decoding and merging takes the JIT compiler 20 CPU-seconds, and a start can wait for 1.5 s.

Local figures are CPU-seconds for calm `kestrel`, measured as in [the merge's cost](merge-cost.md), from two runs each.

| option | the first merge | a warm one | the compiler | |
| --- | ---: | ---: | ---: | --- |
| 1.5 s of warm-up, as before | 4.3; 5.3 | 2.3 to 2.5 | 16 to 19 | |
| 8 s of warm-up | 2.8; 2.8 | 2.2 to 2.3 | 22 to 23 | **chosen,** in the background |
| Less inlining and unrolling | 3.8; 3.6 | 2.3 to 2.5 | 11 | **chosen,** in a milder form |
| No speculation (`PerMethodTrapLimit=0`) | 4.7; 4.0 | 2.3 | 16 | no gain |
| No replacement of running loops | 9.1; 9.0 | 2.6 | 14 | lost |
| Only the first compiler | 3.8; 4.1 | 3.4, and decoding takes twice as long | 2.4 | lost |

At full size, once each, strict limits on inlining together with no speculation took the first two epochs from 1,129 and 823 ms to 911 and 465, and halved the compiler's 5.7 s an epoch.
But the other threads took a tenth more. So the limits that are shipped are milder, and speculation stays. We had guessed that a storm's slow first epoch came from branches that the compiler had never seen. It was as slow without speculation: the cause was [a cutoff of 1](merge-cost.md#each-change-alone).

The longer warm-up runs on one thread of low priority, only for a fleet of 1,000 or more, and stops when reports come. So a coordinator that returns into a storm gets little of it.
It has 1,000 switches, since adding up their summaries took 145 ms in `kestrel`'s first epoch, against 15 later. At first it never ran in a new cluster, which enrols its fleet after it has formed. So no run at full size has had it yet.
Locally, once, it took the first merge from 2.08 to 1.75 s, where a warm one took 1.59.

**A returned aggregator is eased in.** It gets its switches back over some epochs, but used to reduce a full share of partitions at once. In a large epoch it now reduces in proportion to its switches, and takes no part while it has none. That needs no timer and no state.
On the seed that had shown 3.5 s, the slowest answers after the return took 1,043 and 945 ms. Other fixes lay between those runs, so the gain is not this change's alone.

**The pool keeps a reserve.** New memory costs 0.75 ns a byte in page faults. A failover in a storm needs about 330 MB more at each survivor, or 50 ms of its five cores (arithmetic; not measured alone).
So idle workers grow the pool to twice its peak, within half of its limit. That is resident memory which a calm cluster does not use.
