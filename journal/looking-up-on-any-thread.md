# Looking keys up on any thread

**Outcome.** With four threads, a link of `dense` takes 103 to 122 ns a packet where it took about 400. On `carrier`, one thread takes 94 to 117 where it took 120 to 135, and two take 57 to 82, which is no better than before.
**So on that machine neither 12 million packets a second on one core nor 33 million on two is met.**

## The problem

Helpers selected, and one thread made every table update. A link of `dense` makes 4.6 a packet, and 14 at an epoch's start. Two thirds of an update went into making, hashing and finding its key, which changes nothing.

| design | result |
| --- | --- |
| a thread owns some sums, or some keys | only reasoned. Refills read the totals and eviction passes are global, so threads must meet every few batches. Each also reads every batch from another core |
| **any thread looks keys up, and one adds** | below. It divides by packets, and keeps one set of counters with no lock |

A helper reads the table while it is being written. Its result carries a generation, and is made again if any entry has moved. A key that was appended meanwhile is missed, and the counting thread checks each miss with one read of a Swiss table's marks.
The proof does not change: a batch's updates are only reordered, and never those of one key.

## Old and new, alternately

`FullLinkBenchmark`, seed 77, which nothing was tuned on. Three runs each on a 32-core AMD EPYC VM of family 25, with the five rows side by side. One thread had a second processor for the compiler.
Ranges are of the epochs after the first. Queries were forced, and answers were not checked here.

| ns a packet (longest backlog) | `0f1b7579` | `f637e172` |
| --- | --- | --- |
| `carrier`, 485 queries, one thread | 120 to 135 (1.9 to 2.8 s) | 94 to 117 (0.8 to 1.8 s) |
| the same, with `-XX:UseAVX=2` | 110 to 130 | 102 to 117 |
| the same, with 128-bit vectors | 150 to 154 | 125 to 142 |
| two threads | 58 to 84 (117 to 705 ms) | 57 to 82 (20 to 438 ms) |
| `dense`, 438 queries, four threads | only a first epoch ended: 391 to 430 | first 229 to 240, second 114 to 139, later 103 to 122 |

A link's first epoch is no faster, and on `carrier` it degraded 63 to 81 sums at that switch, where it had degraded none. A like fault after an idle epoch [was fixed later](epoch-start.md#a-second-attempt).
With the 491 queries that admission takes, a first epoch then degraded none.

## What each change gains

These are single runs on a shared Zen 5 VM at a load of 30 to 60, where one build varied twofold. So most are shares of a profile.

| change | gain by itself |
| --- | --- |
| a Swiss table for linear probing | none on one thread |
| look-ups, totals and the flow sample's thinning on helpers | the serial part of an update falls from all to a third |
| a look-up in a dozen loops, most of which the compiler vectorizes (`678b6784`) | a look-up takes 30% less, and `dense` on one thread 315 ns for 366 |
| taking one sum's tokens in a run | not told from the noise |
| fetching a helper's lists ahead | 3 to 5% on `dense`, and none on `carrier`, by alternating each millisecond |
| fetching its rows too, and three keys a group for four (`3f18f242`) | `addIfPresent` and `FlowSample` were 17% of the counting thread, and are now each under 5% |

The vectorized loops and the fetching came after the table above. With the 417 queries that admission takes, a link of `dense` then took 53 ns at a load of 34.

## The roofline

An update needs about ten dependent reads at 0.3 ns, a hash at 0.7, and two stores: about 5 ns. Half of them also take tokens, for 4 more. One takes about 40 on a core that is shared.
The front end's roofline is [11 ns](vector-loops.md), and it takes 30 on a quiet Zen 5 and about 60 on either loaded machine. **That now limits `carrier`:** a third of it is classifying.
Four threads are limited by the counting thread, half of whose time goes to keys without an entry.

## Wrong guesses

- **That the cache was the cause.** Profiles put the time on table reads, so unfiltered sums got a small table of their own (`51fb67ec`), and huge pages were tried. Neither gained.
  A look-up in a table of 500 keys then took 9 ns, and in one of 36,000 only 12 to 15. It was bound by instructions. One probe took 2.8 ns as one loop, and 1.3 as four.
- **That 36 ns an update would do for admission.** Six real switches admitted 451 queries and fell behind. The model counted 3.0 updates a packet where there were 4.6, since it left out the tuning's lag.
  And with 24 busy threads on 32 processors, all work takes twice as long. At the new prices about 25 strict sums are refused, so that the cheap ones fit (`QueryAllowance`).
- **That a batch's span of times could be noted when it is read.** `StartupSample` reads into the same batch. From `2179a6bf` to `23a66031`, the first 256 records of a slow trace could all count in one epoch, **which gave wrong answers.** `SourceCursorTest` now covers that.

## Six real switches

`lab bench dense --switches 6 --seed 918273 --warm-up 2 --epochs 4 --oracle-seconds 0`, at `57f5a07c`, on the family 25 machine. There was time for two runs each, alternately. Only answers' form and planted keys were checked, and none was wrong.

| `CpuCost.SHARING` | admitted | `ok` | slowest wait | switches' CPU an epoch, of 120 s | largest switch |
| ---: | --- | --- | --- | --- | --- |
| 2 | 435; 432 | 99.66%; 100% | 1,438; 320 ms | 115; 106 s | 106; 109 MB |
| 3 | 337; 333 | 100%; 100% | 133; 164 ms | 89; 86 s | 103; 107 MB |

A factor of 2 leaves no slack, so it is 2.4, which [was run later](the-mix-on-full-links.md). The 460 queries are not met.

## Against `d24b93b8`

The target is 12 million packets a second on one core, or 2.5 times `d24b93b8`. These are three alternating runs on the quiet machine of family 25, at `6c721b2e`, with seed 77 and the mix less its 15 most expensive distinct counts. Answers were not checked.

| | first epoch | later epochs | their longest backlog |
| --- | --- | --- | --- |
| the meter of `d24b93b8`, ns a packet | 175 to 178 | 140 to 159 | |
| today's meter | 196 to 200 | 71 to 86 | |
| `FullLinkBenchmark`, one thread, million a second | 4.3 to 4.8 | 10.6 to 12.8 | 0.3 to 1.0 s |
| two threads | 6.3 to 6.5 | 17.8 to 23.6 | 10 to 169 ms |

**So the ratio is 1.9, and two epochs in nine reached 12 million. Both targets are missed, and so is 33 million on two cores.** Counting did not change since `3f18f242`.
The two meters ran through `StandaloneSwitch` in a scratch harness, with the generator's time taken out. `d24b93b8` has no `carrier`, so its fleet was put together from `kestrel` and `dense`, and it ran on Java 25 without limits on inlining.

After an epoch's first 400 ms, classifying takes 19% of a profile, looking keys up 19%, adding them 13%, sampling pairs 13% and records 12%, duplicate filters 7% and reading 7%. No loop has over 6%.
The local changes that were left promised 1 or 2% each, which this machine cannot measure, so none was made.
