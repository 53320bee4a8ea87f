# The packet path

**Outcome.** A record's cost with the standard mix fell from about 930 ns to about 140, mostly by doing less: filters share classes, and flows wait in a cache until the sampling thresholds have risen. Removing branches gained little.
A fast link is counted on up to four threads, and its most expensive sums sample coarsely. Counters now limit a full link as much as its processor does.
**The targets of 12 million packets a second on one core, and of 240 queries on a full link, are both missed.**

The parts:

1. [Three rounds on one core](#three-rounds-on-one-core)
2. [Counting on several cores](#counting-on-several-cores)
3. [Coarse sampling on full links](#coarse-sampling-on-full-links)
4. [The start of an epoch](#the-start-of-an-epoch)
5. [A fourth round on one core](#a-fourth-round-on-one-core)
6. [Decoding traces](#decoding-traces)

## Three rounds on one core

### The problem

A 100 Gbps link is 12 million packets a second, so a core has 83 ns for each. With the standard mix, a record of a
`kestrel` switch matches 5.7 filters, 38 sums and 11 distinct counts. The first version took about 930 ns
(`PacketPathBenchmark`, 4-core AMD EPYC VM). [Performance](runs/results-after-the-rewrite.md) has the final figures. **The target is
missed:** after the third round a record takes 127 ns.

### First round: the loops

The machines were shared, and the same build varied by a factor of two between runs. So the later rows are the best
epoch of 80, in thread CPU time, and small differences mean little.

| change | ns a record | |
| --- | --- | --- |
| a record at a time: classify, then loop over each match's measurements | 930 (mean) | |
| a column at a time, appending to lists instead of branching; the benchmark also given realistic tuning | 770 (mean), 390 to 430 (best) | kept |
| table probes without branches, a round for the whole list | 365 (best) | kept |
| transparent huge pages | 359 (best) | kept for coordinators and packed switches, until [K-21](bugs/K-21-huge-pages-stop-a-coordinator.md) |

**On a quiet machine, with the same harness on both sides, all of that is worth little:** 1.70 to 1.89 million records a second with 500
queries, and 11.7 to 21.2 with one. Part of the fall in the table came from changing the harness and the statistic. In between, the sampling thresholds were
also made finer to gain capacity, and the pair hash stronger; we did not separate those from the gains.

#### Wrong guesses

- **That mispredicted branches were the bottleneck.** One costs 7.7 ns here, and the first version had dozens a record.
  Removing nearly all of them gave far less than that sum. The cores are shared with other threads, so the number of
  instructions counts for as much as their latency.
- **That the sampling threshold would spare the table.** At the end of an epoch it does: 0.4 updates a record for all 30 unfiltered
  sums. But it follows a lower bound on the epoch's traffic, which starts at nothing. We counted 5.0 updates a record
  on average, 2.7 of them in the first half second. With their eviction passes they are more than half of the time.

Admission knew nothing of this at first. On `dense` it let in 189 queries, every switch fell behind for good, and every
answer was `no_data`. It now has a budget for a switch's processor (`Effort`).

### Second round: the design

On a quiet 32-core AMD EPYC VM, in millions of records a second (median and range of three alternating runs):

| queries | `1aeadbe` | `906bbbc` | allocated in an epoch of 250,000 records |
| ---: | ---: | ---: | ---: |
| 1 | 21.6 (21.4 to 21.8) | 28.0 (20.1 to 29.2) | 0.1 MB |
| 50 | 7.05 (7.00 to 7.12) | 7.60 (7.40 to 7.90) | 0.3 MB |
| 500 | 1.99 (1.80 to 2.01) | 2.64 (2.64 to 2.76) | 1.6 MB |
| 2,000 | 0.82 (0.70 to 0.84) | 0.67 (0.62 to 0.67) | 15 MB |

```
java -cp 'cli/target/lib/*' org.openjdk.jmh.Main PacketPath -wi 3 -i 3 -prof gc
```

**The target is still missed by a factor of 4.5, and 2,000 queries got slower.** The two commits also differ by the
[count-min filter](light-keys.md) and the [pack](distinct-counts.md), which spend time to save counters and bytes. 2,000 queries are far more than
admission would give this switch, and eviction passes were two thirds of their time in the last profile. An earlier commit, `692f5d6`, measured 3.07 (2.75 to 3.20)
against 2.15 with 500; we did not find out which change lost that. Nothing is allocated for a record; those megabytes are for epochs,
eviction passes and frames.

The benchmark is not quite a real switch. It runs the coordinators' tuner on the same thread (3% of the time), tells its progress
more often than a real one, and gives every query an envelope of a thinly spread fleet.

#### What was kept

These figures come from profiles and throwaway harnesses around `Meter`, on a VM so busy that one build varied by a factor of
three. The counts are exact; times are only compared within a run or side by side.

| change | what it did |
| --- | --- |
| **Classes.** A record gets one class in each of four groups of filters, and totals are kept by class | 331 filters make 428 classes, which take 260 counters fewer. One group for all services crossed ports with ports: 927 classes |
| **One hash for each shape of pair,** whose top bits rule out a class's counts in one subtraction | 4 hashes a record, and a few more for candidates, where there were 11 |
| **Short passes over table updates,** the first of which only fetch | a random read cost 6 ns within 256 kB and 170 ns beyond 1 to 4 MB, on that VM |
| **The flow cache.** Flows wait for the sampling thresholds in counters that are still free | updates a record on `kestrel`: 6.0 to 4.6. On a light `wide` switch: 12 to between 4 and 6 |
| **A key without an entry is sampled or absorbed at once** | entries made in a `kestrel` epoch: 440,000 to 100,000, with the eviction thresholds themselves |
| **Rests.** A light switch reads its source about 11 times an epoch, not 27 | its time a record, relative to a busy switch's in the same run: 0.93 to 0.77 |
| **The whole sampling threshold for thin spreads,** where it had been halved | 13% less time on `kestrel`, for 4% more bytes |
| **Helpers** (`Lookahead`) read and select ahead on two more threads | see `dense` below |

For `wide` we ran 100 of its switches with 500 queries on one thread, with their generators, and with progress scaled up to 4,000.
Side by side with `1aeadbe`, a light switch's record fell from about 2,200 ns to 790, and a busy one's from 1,400 to 840. That was before
the rests and the absorbing at once; runs after them read 510 to 800 ns over all. The generator is about 5% of that, so it was left alone. With next to no traffic, a packed
switch's time is mostly its sockets: status messages alone are an eighth.

#### What lost

- **Absorbing only young entries** (`133c659`) cut a busy switch's whole eviction passes from 750 an epoch to 43. Absorbing at once took about a quarter
  less time again, and less code. At first it needed a tenth more counters (55,000 against 50,300), because eviction passes then came too late
  to grow a clogged count-min filter. They now come when 60% of the room is used.
- **A forecast sampling threshold** was not built for a switch that keeps up. Dividing it by a tolerated collapse is not enough: when a trace or an attack
  ends early in an epoch, traffic falls by any factor, inside the envelope. Only waiting loses nothing.
- **A priority sample of records** would wait longer than the flow cache. But when a record is released would depend on its own coin, and
  we had no proof for that until the third round. **A cache of recent flows** would hit about a third of the lab's records. Both were only reasoned.

#### Wrong guesses

- **That the first second was the problem.** By calculation, a `kestrel` record still made 1.6 updates at the final sampling threshold, and a `wide` one 9. Counting is now 43% of
  the time, selecting 23%, pairs 10% and decoding 7%. So with no counting at all, the rate would not even double.
- **That three cores would carry 250 queries.** All counting stays on one. Admission goes in the order of arrival, and a few
  unfiltered sums take most of that core.

#### Full links

`lab bench dense --epochs 6 --warm-up 3 --oracle-seconds 1`, with all 8 switches, their generators and the coordinators on the quiet VM:

| commit | costs of queries, relative to `Effort`'s | of the mix | contributing | `ok` | longest wait |
| --- | ---: | ---: | ---: | ---: | ---: |
| `1aeadbe`, three runs | its own | 4 to 15 | 0 to 27% | | |
| `692f5d6` | 0.8 | 55 | 100% | 100% | 2.0 s |
| | 0.7 | 71 | 92% | 100% | 2.1 s |
| | 0.52 | 112 | 0 | 0 | |
| `906bbbc` | 1 | 64 | 100% | 100% | 2.0 s |

Each of the last four is one run, on a new seed. A switch takes 2.8 cores, some of it spinning, and up to 106 MB. A median wait of 1.5 s
says that it has little to spare. The last run failed one of the scenario's criteria: the offer for "over 2,000 destinations", at
0.4, was admitted and then degraded in 3 of its 4 epochs for lack of uplink. The cause has not been found.

What is left to try: give the sampling threshold a larger part of the error where the processor is scarcer than counters. On `kestrel`, twice the
present sampling threshold took another 9% off the time for 6% more bytes.

### Third round: waiting longer

A 32-core AMD EPYC VM, shared with other work (load about 30). Millions of records a second, as the median and range of three alternating runs.
The old code read 2.64 in the second round and 4.16 here, so compare only within this table.

| queries | `bc1538f` | `949d0b0` | allocated in an epoch of 250,000 records |
| ---: | ---: | ---: | ---: |
| 1 | 43.6 (43.3 to 44.0) | 43.8 (41.9 to 44.2) | 0.1 MB |
| 50 | 12.2 (11.8 to 12.6) | 11.9 (11.0 to 12.9) | 0.3 MB |
| 500 | 4.16 (3.70 to 4.30) | **7.87** (7.63 to 7.99) | 1.2 MB |
| 2,000 | 1.00 (1.00 to 1.02) | 1.27 (1.04 to 1.27) | 18 MB |

```
java -cp 'cli/target/lib/*' org.openjdk.jmh.Main PacketPath -wi 5 -i 3 -prof gc
```

**The standard mix is 1.9 times as fast, and still a third short of the target.** With the compiler options of `deploy/jvm/switch.options`, which save memory
by giving up vector instructions and deep inlining, one run read 6.2. The benchmark itself was not changed.

#### What a record really needs

We counted table updates a record, by kind of sum, in a throwaway harness around `Meter` that runs the coordinators' tuner. The counts are exact.

| switch, with 500 queries | unfiltered | filtered | at the epoch's last sampling thresholds | now: unfiltered | now: filtered |
| --- | ---: | ---: | ---: | ---: | ---: |
| `kestrel`, 250,000 single packets | 2.10 | 0.92 | 0.28 and 0.39 | **0.31** | **0.63** |
| `wide`, light: 10,000 records | 3.19 | 2.35 | 3.7 and 1.7, without the flow cache | 3.68 | **1.29** |
| `wide`, busy: a million | 10.6 | 2.53 | 4.8 and 2.0 | 10.1 | 2.48 |

So on `kestrel` nearly four fifths of the updates came only from sampling thresholds that had not yet risen. They also left entries that eviction passes had to clear out again.

#### What was kept

| change | what it did |
| --- | --- |
| **Thinning the flow cache** (`46ae4cb`). A waiting flow is sampled up to the lowest sampling threshold, again and again as that rises, so the flow cache lasts the epoch | unfiltered updates on `kestrel`: 2.10 to 0.34. Eviction passes an epoch: 20 to 3. Counters needed: 55,000 to 38,000. Pairs sent fell from 32,000 to 23,000, probably as their duplicate filter had more room |
| **A proof that it is free.** Below the last sampling threshold, e^(ty) lies under its chord, and unbiased steps do not move a straight line's mean | no change to the bound. Sampling thresholds must not depend on coins, so degrading no longer raises them |
| **Waiting for all sums at first** (`Deferral`, `a352210`) | the last column above. A light switch touches its table of sums only in one burst |
| **A hash of IPv4 pairs without a wide product,** which C2 vectorises; sampling thresholds compared as the bits of doubles; eviction passes and the pairs' sort without branches | not separated from the rest. In the profile, the hash and the sort each fell by half or more |
| **8 batches of lookahead, not 32.** Helpers spin for 0.2 ms before they sleep | 68 ns a record, against 67 for `bc1538f`, on a full link with 125 queries. It is now as small as a file's read buffer |

In the same harness, old and new taking turns an epoch at a time, a light `wide` switch went from 411 to 336 ns a record, and a busy one from 486 to 445.
On real processes we could not tell them apart. `lab bench --profile wide --seed 7 --switches 300 --queries 300 --coordinators 1 --no-churn --epochs 6 --warm-up 5`, on three cores,
gave switches 4.9 and 5.7 CPU-seconds an epoch before, and 4.3 and 5.9 after, with 256 to 281 queries admitted. The later commit also has other changes.

#### What lost

- **Higher sampling thresholds on thin spreads.** They are nearly free on a usual `kestrel` switch, but the busiest one decides what is admitted (one epoch each):

  | the sampling threshold's part of the error | updates a record, usual switch | its kB | updates, busiest switch | its kB |
  | ---: | ---: | ---: | ---: | ---: |
  | **0.08** | 1.32 | 162 | 2.52 | 677 |
  | 0.16 | 0.90 | 163 | 1.80 | 801 |
  | 0.24 | 0.73 | 170 | 1.52 | 1,087 |

- **An index of one-byte marks,** as in Swiss tables (`614dafd`). A miss is cheaper, but a hit has one more cache miss. It was no faster on a busy `wide` switch
  (547 ns against 526), and on a light one the runs disagreed.
- **Staging a sum's updates in one run,** with its masks in registers: 505 ns against 496. **Applying 32 or 96 updates at a time,** not 256: 411 and 415 against 405.
- **Waiting for the unfiltered sums only,** unless the switch was light (`46ae4cb`). A busy `kestrel` switch then sent 735 kB where it had sent 663. It sends 662 again.
- **Two fifths of the counters for the flow cache.** It then filled just before the sampling thresholds' next rise in six epochs of nine, and 1.23 unfiltered updates were left. It has half.
- Only reasoned: one class for all fields (the second round's 927 classes for services alone), sampling before classifying (every filter's total must be exact, so every record is classified anyway), and
  generated decoders (decoding is 11% in all, and a third of that is reading the file).

#### Wrong guesses

- **That thinning alone would do.** It changed nothing at first. Filtered sums, with low sampling thresholds, had filled the counters before the first useful sampling threshold came. They are now sifted to make room.
- **That a switch on a full link would find the mix easier,** since its sampling thresholds are higher. It cannot wait: its flow cache is full within milliseconds. With 240 queries on `dense` we counted
  5.1 updates a record, against 1.4 at the last sampling thresholds. So the benchmark's switch, with 50,000 records a second, is the easier one.

#### What is left

The profile is flat, with no method above 4.4%. Selecting takes 33%, sums about 30%, pairs 15% and decoding 11%.

**Full links are no faster, and `Effort` is unchanged.** Counters and uplink would admit 240 of the mix on `dense` (in virtual time, with `Effort` switched off), and the processor admits 65. One `dense` switch with its helpers, alone on three cores, took
47 to 58 ns a record with those 65, 68 with 125, and 143 to 157 with 240, where it has 83. That suggests that `Effort` is cautious. But all eight switches together collapsed at 112 in the second round,
and we did not run them again. Getting to 240 needs sampling thresholds that count on the last epoch's traffic, which would cost answers their `ok` when traffic stops, or counting on two threads.
[Counting on several cores](#counting-on-several-cores) goes on from here.

## Counting on several cores

**Result.** A switch on a fast link now counts on up to four threads, within the one budget of 64,000 counters. Alone on four cores, it measures a full link with 220 to 240 of the mix in 68 to 84 ns a record,
where it took 190 and has 83. **The target of 240 queries is missed, and six such switches on one machine did not keep up** when they were given 56 to 177 queries, mostly on a VM whose host was busy.
Admission was then made stricter, to about 120 queries on `dense`, and with that six switches kept up in all seven runs. **But beside "over 2,000 destinations" at 0.25, about 2% of answers are degraded in calm traffic.** The target of 12 million packets a second on one core is missed too: it reads 4.9.

All figures are from 32-core AMD EPYC VMs, with the options of `deploy/jvm/switch.options`. Those without a command are from a throwaway harness: one real `Switch` with the lab's generator and the coordinators' `Tuner`, which
hears it as eight switches. The machine was shared (load 5 to 30), and one build varied by a third between runs.

### The problem

With 239 queries on `dense`, the one thread that counted spent three quarters of its time on about 6 table updates a record. Nine tenths of them were for the 29 sums without a filter.

| updates a record | unfiltered | filtered |
| --- | ---: | ---: |
| at the epoch's last sampling thresholds | 0.81 | 0.40 |
| if sampling thresholds followed the network's traffic with no delay | 3.43 | 0.56 |

### Can the work be avoided?

- **Sampling thresholds that are known from the epoch's start** would give the first row. But traffic may stop at any moment, and the answer must then be `ok` on what has flowed. So a share's sampling threshold can never be higher than the traffic so far allows,
  and a last sampling threshold of G records costs (1 + ln G)/G updates a record, not 1/G. A sample large enough to decide later has millions of records. This was only reasoned.
- **A larger part of the error for the sampling threshold** lost, because counters bind at about the same number of queries:

  | the sampling threshold's part | ns a record, on four cores | report kB | measurements degraded |
  | ---: | ---: | ---: | ---: |
  | **0.08** | 75 | 600 | 0 |
  | 0.20 | 69 | 690 | 0 |
  | 0.32 | 66 | 1,010 to 1,490 | 4 to 5 |

- **Fresher sampling thresholds** were kept. A switch with over 10 million records an epoch tells its progress about 40 times, not 11. That read 76 to 79 ns against 81 to 87, together with a cheaper copy of batches.
- **One update for many queries** (a cache of flows, or of keys within a batch) would hit about 40% of the generator's records, by calculation, and costs a look-up of its own. It was not built.

### The design

Splitting the *records* among threads would split the error budget too, and need the counters several times over. So the *sums* are split. Each helper has a `SumPartition`: tables for a third of the unfiltered sums, and a share
of the free counters. It takes each batch through its sums' sampling thresholds, and stages a sum's updates as one run. Eviction passes, reports and the budget stay on the switch's thread, which stops the partitions first (`ParallelCounting`).
[The proof](../docs/accuracy.md) needs no new step.

Early in an epoch nearly all work is counting, and late it is reading and selecting. By calculation, threads with fixed roles would take 80 to 100 ns. So a helper counts if it can and selects otherwise, and the switch's thread selects when it would wait.

Overwriting a cache line that another core has read cost 30 ns, and reading it 4. The source used to write into shared batches while it held its lock, which took 93 ns a record instead of 31. It now writes into a private one, which is copied afterwards.

Vector instructions and the usual loop unrolling are on again. They save 7% of the time, for up to 4 MB. Six `kestrel` processes peaked at 88 to 90 MB in a run of two minutes, and `dense` ones were read at 87 to 96 MiB. One was read at 99 MiB, with added logging on overloaded cores.

### Six switches on one machine

```
highwater lab bench standard --profile dense --switches 6 --headroom 1.25 --no-churn --warm-up 3 --epochs 6
```

Every run with the looser admission is here, each on a new seed, on a VM that ran nothing else. *Stolen* is how long its processors waited for the host's. No answer was wrong.

| code | stolen, s | admitted | switches contributing | answers `ok` | median wait for any answer |
| --- | ---: | ---: | ---: | ---: | ---: |
| `3041888`, alternating with the next row | 0.9, 0.5, 0.4 | 57, 54, 59 | 100% | 100% | 44 to 85 ms |
| sharing priced at 1.45 | 0.4, 5.6, 0.2 | 147, 172, 162 | 86%, 0, 25% | 100%, 0, 78% | 1.4 to 1.7 s |
| at 2.1; 9 epochs | 284, 179, 211 | 148, 56, 61 | 0, 13%, 0 | 0, 40%, 0 | 1.8 s |
| `3041888`, alternating with the next row | 30, 34, 17 | 54, 59, 59 | 25%, 97%, 100% | 78%, 100%, 100% | 1.5 to 1.7 s |
| at 2.1, with absolute thresholds priced rightly | 146, 57, 10 | 177, 172, 150 | 0, 0, 25% | 0, 0, 68% | 1.8 s |

The threads are only a third of a millisecond apart, so one that loses its core stops all four. A switch on a full link needs cores of its own.

With one switch and 49 queries, traffic that fell to a fifth left every answer `ok` (`lab bench storm-down --profile dense --switches 1 --coordinators 1 --headroom 1.25`). A switch that opens an epoch over a second late still counts on a fifth of the last one's traffic.

### What admission charges

`Effort` adds up nanoseconds on one thread: it gave 189 for a plan that measured 171 to 194. With helpers it multiplies that by 2.6 and divides by the threads. The factor was 1.45 with the machine half idle and about 2.1 with it busy;
the rest is a margin, chosen from the failures above. The work that only the switch's thread can do must fit one core by itself.

In virtual time that admits 113 of the mix on six switches and 122 on eight, with "over 2,000 destinations" at 0.25 among them. One switch measured the 113 in 50 ns a record. Counters alone allowed 150 to 170 on six switches and 215 to 222 on eight.

### With the stricter admission

`c38301e` alternated with `3041888`, by the command above, on a VM that ran nothing else. Every switch was in every first answer, and no answer was wrong.

| code | seed | stolen, s | admitted | answers `ok` | any answer read: p50, max, ms | the busiest uplink, kB an epoch |
| --- | ---: | ---: | ---: | ---: | --- | ---: |
| `3041888` | 746143 | 1.8 | 57 | 100% | 796, 1,183 | 308 |
| `c38301e` | 481663 | 0.9 | 110 | **98.2%** | 388, 554 | 885 |
| `3041888` | 951494 | 0.8 | 58 | 100% | 42, 249 | 280 |
| `c38301e` | 508860 | 6.2 | 124 | 100% | 366, 983 | 396 |
| `3041888` | 833179 | 0.4 | 56 | 100% | 87, 550 | 301 |
| `c38301e` | 608826 | 0.9 | 131 | 100% | 457, 798 | 350 |

So the factor of 2.6 stays. There is little to spare: a switch that is not behind answers in under 100 ms, and most epochs took longer. The host was also quieter than in most of the runs that failed.
Seed 508860 degraded 4 answers in its warm-up. Seed 481663 was run once more, to read its reasons in full, but then admitted 131 queries, all `ok`. Eight clients submit at once, so a seed does not fix which are admitted.

The run that degraded answers had admitted "over 2,000 destinations" at 0.25. This scenario admits it first, and **failed all three times:**

```
highwater lab bench dense-distinct --switches 6 --warm-up 3 --epochs 6
```

| seed | admitted beside the two examples | answers `ok` | that query: epochs `ok`, and its worst epsilon | any answer read: p50, max, ms | the busiest uplink, kB an epoch |
| ---: | ---: | ---: | --- | --- | ---: |
| 614168 | 114 | 98.1% | 3 of 6, 0.418 | 366, 1,040 | 897 |
| 631015 | 112 | 97.5% | 2 of 6, 0.418 | 827, 1,266 | 939 |
| 273974 | 111 | 98.2% | 3 of 6, 0.418 | 124, 673 | 927 |

Again every switch contributed and no answer was wrong. But sums such as `volume-1` and `volume-2` were degraded at 80% of their envelope, **which admission promises will not happen.**
The reasons name a switch's budget, and for the distinct count its uplink. **The cause was [found later](light-keys.md#a-count-min-filter-that-clogged), and is fixed.** A like set of queries was all `ok` in [one epoch of virtual time](distinct-counts.md#cheaper-distinct-counts), and in the first run above only every other epoch or so was bad.
A guess is that a switch which runs a little behind has less of the epoch left in which to send.

### One core

```
java -cp 'cli/target/lib/*' org.openjdk.jmh.Main PacketPath -p queries=500 -wi 8 -i 4 -jvmArgs @deploy/jvm/switch.options
```

Side by side, the code from before this work read 5.6 ± 0.5 million records a second, and today's 4.9 ± 0.3. The benchmark runs the coordinators' tuner on the same thread, which has grown from 4% of it to 10%, and distinct counts do more for a pair.
The profile is flat: sums take 17%, pairs 16%, decoding, classifying and hashing pairs 10% each, and the flow cache 7%. We found no design that halves that.

### Wrong guesses

- **That one switch on four cores predicts six on 24.** It was 1.4 times too good, as [the second round](#full-links) had already hinted.
- **That false sharing was much of the cost.** Padding the tables' objects changed nothing that we could measure. It stays, as the collector may lay objects out differently in any run.
- **That pausing in spin loops would help the core's other thread.** We could not show it, and the runs with the most stolen time had it, so the threads only yield.
- **That an IPv6 record always belongs in the IPv6 table.** A key without addresses is the same in both families. `DifferentialTest` found that at once. In it and the other tests of accuracy, one switch now counts on real threads.

## Coarse sampling on full links

**Result.** A sum that would make over 2 million table updates in an epoch at any switch now gives 0.25 of its error to record sampling, where others give 0.08. On a quiet host, six switches then keep up easily with the 120 to 163 queries that admission gives them.
**That is still far from 240 queries, and counters now run out at about the same number.**

Figures without a command come from one real `Switch` in virtual time (`FullLinkBenchmark`, given a saved plan), with counts printed by temporary code. The VM was shared, with a load of 13 to 23.

### How we knew

We counted updates and counters for each sum, with the first 240 of the mix. The 29 sums without a filter made 6.5 of the 7.4 updates a record, and took half of the time. But most held only 100 to 500 counters, and a few held under 40.
The counters were going to distinct counts and to filtered sums. So the [earlier trial](#can-the-work-be-avoided), which raised the sampling threshold's part for every sum, had taken error budget from the sums that needed it in order to help those that did not.

### The design

An answer's bound uses the highest sampling threshold of any switch, and the slack of all of them. So all switches must split a query's error in the same way. Admission chooses once (`CpuCost.chooseSampling`), and the plan carries the choice (`Envelope.samplesCoarsely`).
The proof is unchanged, since it holds for any declared threshold, and an independent reader confirmed that only cost changes. Thresholds still follow the traffic so far, so answers stay `ok` when traffic falls.
No switch of `wide` or `kestrel` has 2 million records in a calm epoch, so nothing changes there. A query that is admitted before its traffic comes does not sample coarsely.

| option | result |
| --- | --- |
| 0.08 for all | 270 to 340 ns a record on one thread, with the first 240 of the mix |
| 0.3 for the expensive sums | 135 to 137 ns, with the 227 that a loosened admission took. The plans differ: this one has fewer distinct counts |
| **0.25 for the expensive sums** | 150 to 165 ns with 243 queries on one thread, and 51 to 70 on three. It leaves those sums a tenth more error budget than 0.3 |
| deriving the choice from the envelope's size | only reasoned. It needs no new field, but an idle network's envelopes are huge, and a growing envelope would change the split while switches held different plans |
| tuning every 70 ms, not 200 | 138 to 144 ns against 152 to 165. Not built, as the processor no longer binds alone |

### Six switches with coarse sampling

```
highwater lab bench standard --profile dense --switches 6 --headroom 1.25 --no-churn --warm-up 3 --epochs 6
```

The rows alternated, on a 32-core VM that ran nothing else and lost at most 1.1 s to its host. No answer was wrong. The oracle recounted 27 to 54 answers of a run whole, and the rest were checked for form and planted keys.

| code | seed | admitted | answers `ok` | slowest answer, ms |
| --- | ---: | ---: | ---: | ---: |
| `3614e15b`, with threads priced at 2.6 | 765632 | 120 | 100% | 84 |
| | 441946 | 141 | 100% | 75 |
| | 202977 | 163 | 100% | 77 |
| an experiment: threads priced at 1, sums' counters at half, and "over 2,000 destinations" at 0.5 | 159273 | 197 | 100% | 113 |
| | 401946 | 231 | **99.35%** | 1,508 |
| | not recorded | about 200 | **14 or more degraded** | not recorded |

The end of the last run's output was lost, so its queries are inferred from its answers. In the first five runs every switch was in every answer. Before coarse sampling, [the slowest answers](#with-the-stricter-admission) took 554 to 983 ms with 110 to 131 queries.
Like plans of the experiment cost 158 ns a record by `CpuCost`, and four threads kept up with them, so sharing cost a factor of at most 2.1.

We then charged 2.2 in place of 2.6 (`a11aea2b`). **All three runs of that failed,** on a VM whose host withheld its processors for 425 to 524 s a run, and on which one core was half as fast:

| seed | admitted | switches in first answers | wrong | the largest switch process, MB |
| ---: | ---: | ---: | ---: | ---: |
| 564022 | 149 | **none** | 0 | 90 |
| 140836 | 140 | **none** | 0 | **98** |
| 145201 | 149 | **none** | 0 | **97** |

The host is the likely cause, as [runs with 55 queries](#six-switches-on-one-machine) failed with far less stolen time. But 2.2 admitted hardly more, so admission charges 2.6 again. A switch on a full link still needs cores of its own.

```
java -cp 'lab/target/lib/*' org.openjdk.jmh.Main FullLink -jvmArgs @deploy/jvm/switch.options
```

That runs one switch of eight with what admission gives it, which was 136 or 137 queries at `a11aea2b`. On an idle 8-core VM, an epoch of 5 s took 5.9 to 6.4 s on one thread and 2.1 to 2.7 s on four, generating the traffic included.
In one of those two runs the switch's first whole epoch degraded one measurement, and sent 1,213 kB where later ones sent 565. The cause was not isolated.

### What limits it now

In virtual time, on eight switches and with the mix offered in its order:

| admission | admitted | what happened |
| --- | ---: | --- |
| as it is, without the processor's limit | 138 to 142 | all `ok`, with 49,500 counters needed |
| sums' counters at 0.4 | 227 | **21 or 22 degraded** |
| "over 2,000 destinations" at 0.5 | 168 | all `ok`, with 41,000 counters needed |
| that, and sums' counters at 0.55 | 243 | **11 degraded** in the first epoch, and none in the second |

At 0.25, "over 2,000 destinations" takes 31,000 counters for its duplicate filter, and fixed state takes 9,600. That leaves 23,400 for sums, and the 211 sums of the second row needed 28,500. So about 185 queries could fit, by interpolation, and 240 need a filter of under 20,000 counters.
Admission reserves about three times what filtered sums hold at one time there, and 1.5 times for unfiltered ones. It was left so, because each loosening above degraded answers inside their envelope.

### Wrong guesses

- **That the processor was what kept a full link from 240 queries.** That figure dates from when "over 2,000 destinations" was refused. It is second in the mix, and now fits.

## The start of an epoch

**Result.** In a large fleet, a switch whose flow cache fills before the epoch's first tuning now leaves its trace unread until that tuning comes, for at most 900 ms into the epoch.
On `kestrel` the first 600 ms of an epoch take a sixth of the processor time that they did, so they no longer compete with the last epoch's reports. **Live input cannot wait, and gains nothing.**

Profiles of a full `kestrel` showed table updates filling the first 600 ms. We ran 60 of its switches on one thread in virtual time, with all 500 queries and the real tuner, in a harness that is not in the repository. The cost had a cliff.
A switch with 358,000 records an epoch took 17 ms in the first second, and one with 444,000 took 49. Above that size the flow cache overflowed while the thresholds knew only the switch's own traffic, so each flow updated all 30 unfiltered sums.

| option | ms a switch in the first 600 ms | in the epoch | kB an epoch | sums degraded, at all 60 |
| --- | ---: | ---: | ---: | ---: |
| as it was, in two runs | 14.9, 20.1 | 55, 71 | 142, 140 | 0 |
| wait for tuning | 2.9 | 58 | 154 | **16** |
| that, with count-min filters sized for the flows still in the cache | 2.8 | 52 | 151 | 0, but 5 without the waiting |
| **wait, and then count all flows at once** | 2.3, 2.6 | 47, 50 | 140 | 0 |

Waiting alone made the busiest switches worse. With higher thresholds they could thin their flows and keep them, but the cache then held half of the counters when their sums came to need three quarters. Counting those flows cost 245 kB of early reports.
A switch that has had to wait therefore does not thin. The three busiest still send 1 to 9% more than before. The work that is left moves to between 600 and 1,000 ms.

Presuming some part of the last epoch's traffic would help live input too, but answers would be degraded when traffic stops. Opening every epoch later would only delay the first tuning as well. Both were only reasoned.

## A fourth round on one core

**Result.** **The target is missed: one core measures 4.7 to 6.8 million packets a second, and these changes gained 0 to 5%.** That is less than separate runs of the benchmark can show:

```
java -cp 'lab/target/lib/*' org.openjdk.jmh.Main PacketPath -p queries=500 -wi 8 -i 4 -jvmArgs @deploy/jvm/switch.options
```

| millions a second, in alternating runs | before | `a11aea2b` |
| --- | --- | --- |
| an idle 8-core VM | 4.3, 6.3, 6.7 | 6.8, 4.7, 5.6 |
| an idle 32-core VM on a busy host | 3.2, 3.6, 3.1 | 3.2, 4.1, 2.8 |

**A switch on a full link also passes its 96 MB.** In one run each of `lab bench standard --coordinators 1 --warm-up 3 --epochs 8` at `a11aea2b`, the largest of six `kestrel` processes peaked at 84 MB,
and a lone `dense` one with its helper threads at 98. We did not look for the cause.

The benchmark used to run the coordinators' tuner on the switch's thread, which was 14% of its time. It now replays tuning that was worked out beforehand. That gain is no gain of the product's, and both sides of each comparison here have it.

A record's 150 ns went to: classifying 28, sampling for sums and pairs 17, duplicate filters 15, packing pairs 15, the flow cache and counting its flows 25, other table updates 14, decoding 14, and the rest in pieces of under 5.
A record makes only 1.04 table updates and 0.53 look-ups of pairs, so there is little left for sampling to avoid. Variants were timed alternately in one JVM, an epoch each, three times.

| attempt | result |
| --- | --- |
| one subtraction for both units' thresholds of a class, and the classifier's last step fused with its listing | 0 to 5% less time. Kept |
| leaving out repeated pairs without a branch, so that the filter's cache misses overlap | within the noise, together with the next row. Kept, since that filter's look-up took 8% where 60 switches shared a core; not timed there |
| a vectorized hash for the sample of flows, and one loop fewer in the IPFIX decoder | within the noise. Dropped |
| the JVM's default compiler options; transparent huge pages | 156 to 166 ns and 175 to 182, against 155 to 173. Neither helps |
| a cache of flows before classifying, so that a repeat costs one look-up | not built. On this traffic it hit 23 to 30% of records with 4,096 entries and 38 to 42% with 16,384; on `dense`, 18 to 27% and 31 to 40%. By calculation it saves about 20 ns, for counters that full links lack. Real traces repeat flows more closely |
| bit masks, or a second pass, in place of appending to lists | no faster, in a loop timed alone: 1.3 and 1.4 ns an item, against 1.2 |

**The bottleneck is the number of instructions.** A loop of two table look-ups and an append takes 1.2 ns an item here, and a record goes through some 40 such steps. Gathering and compressing vector instructions would shorten them, but Java 17 has no stable way to use those.

### Wrong guesses

- **That appending to a list stalls the loads behind it,** since the store's address depends on them. The same loop without the append took 1.0 ns.

## Decoding traces

### The problem

A switch has about 80 ns for each record, reading included, so the aim for IPFIX was 10 ns. A lab
process holds up to 4,000 readers and a lone switch must stay under 96 MB, so a reader may keep
neither a mapped file nor garbage for each record.

### What was chosen without measuring

- **No library.** The pcap and IPFIX libraries for Java that we know make objects for each packet or
  field, or need libpcap. None was benchmarked.
- **One 64 kB array and `FileInputStream`.** The longest IPFIX message fits, and a shorter file gets a
  shorter array. Mapped pages would count as resident, and an interrupt closes a `FileChannel`.
- **Skipping still reads everything.** A jump could miss a redefined template, which would make every
  later record silently wrong. So a skip reads each record's time and nothing else.

### What was measured

8 million records from the page cache, system calls included; median of 9 passes; JDK 17 on a
32-core AMD EPYC VM, shared with other work:

```
mvn -q -Dquick test-compile -pl traffic -am
java -cp core/target/classes:traffic/target/classes:traffic/target/test-classes org.highwater.traffic.DecodeSpeed
```

| ns a record | all IPv4 | a tenth IPv6, at random | the same, skipped | pcap, 54-byte frames |
| --- | --- | --- | --- | --- |
| offsets and masks in arrays, one loop for every template | 19.7 | 22.0 | 8.3 | 26.1 |
| **with `FixedLayout`** for the usual template | 9.8 | 14.4 | 8.2 | 28.1 (same code) |
| the same, with `-XX:TieredStopAtLevel=1` | 32.4 | 37.1 | 12.8 | 63.3 |

Both versions read any integer as the 8 bytes that end where it ends, under a mask, so reduced sizes
and absent fields cost no branch. The guess that this alone would reach 10 ns was wrong by a factor
of two. `FixedLayout` keeps the offsets in final fields, the row in a local, and finds TCP without a
branch; these were changed together, so their shares are not known.

The aim is met for IPv4 and missed for mixed traffic. Records in time order change template at each
IPv6 record, so a set holds about five, and the extra 4.6 ns is most likely two mispredicted branches
a set (reasoned, not profiled). The same would explain why skipping got no faster. A switch without
the optimising compiler would spend nearly half its 80 ns here.

### Checking

Every record of ten captures made by others is compared with tshark or ipfixDump (`RealCapturesIT`).
That found one real mistake: a Cisco router sends samplingPacketInterval *without* a space beside its
size and population, and the first reader called that rate unusable.

`traffic/fuzz 120` ran Jazzer for two minutes on each format, with a 256 MB heap and 5 s for an input:
6.6 million inputs for IPFIX files, 6.0 for pcap, 5.5 for pcapng, 1.9 for IPFIX and NetFlow datagrams
and 1.7 for sFlow. It found nothing. Inputs were at most 4 kB, so the sliding of the 64 kB window and
the cap on a file's templates were out of its reach; hand-written tests cover the window.
