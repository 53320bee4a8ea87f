# What a merge costs, and what lowered it

**Outcome.** On calm `kestrel`, the work after the close fell from 3.7 to 2.6 CPU-seconds, and a storm's merge from 7.9 to 2.6. All of decoding and merging fell by only a twentieth, from 10.0 to 9.5.
**The targets of 250 ms at p99 and 18 CPU-seconds are missed,** at a median of 229 ms and 23, [once pauses were out of the way](#pauses). This follows [merging ahead](merge-ahead.md). [Cold aggregators](cold-aggregators.md) are a subject of their own.

Unless said, figures are CPU-seconds of `LocalMerge` with five participants, on recorded epochs of 4,000 switches with seed 408117. Frames made before 4.7 s were decoded and sorted first.
The machine was a 32-thread AMD EPYC VM at a load of 35 to 50. The same code varied by a fifth between runs, so the two sides ran at once, or in turns in one process.
A digest of the keys and estimates of all `ok` answers without a lossy filter stayed the same. `MergeTest` holds the lossy ones to a plain map.

## Where the wait went

`lab/timeline` prints when each step ended. At `8b13e1a8`, on a quiet 32-core machine, in ms from the close:

| | the last seal | declared | counted | proposed | committed | CPU-seconds |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `wide` | 82 | 110 | 150 | 155 | 170 | 10 |
| calm `kestrel` | 115 | 140 | 320 | 350 | 355 | 30 |
| its storm's first epoch | 572 | 600 | 1,451 | 1,643 | 1,688 | 56 |
| two of five killed | 952 | 984 | 1,344 | 1,360 | 1,370 | 37 |
| the slowest after their return | 437 | 486 | 1,025 | 1,035 | 1,043 | 70 |

So the hops, the log and the streams are not where the time is. Counting is, and in a storm so is waiting for the busiest uplinks.

## The roofline, measured this time

Calm `kestrel` has 66 million pairs, of which one measurement has 57, and 44 million sums' rows. The closing frames have 15 million of the latter, in 1.35 million blocks. About 20 million pairs belong to heavy keys.

A chase of pointers on that machine took 5 ns within 256 kB, 18 within 1 MB, **170 within 4 MB, and 420 to 615 beyond 64 MB**. Its third-level cache is of no use when all cores work, and a miss of the page tables doubles a miss's cost.
Copying rows from the pool takes about 0.35 ns a byte. A loop of six instructions took 1.2 ns, at 3.0 GHz, since two threads share a core.

| calm `kestrel` | memory traffic | at 0.35 ns a byte | measured |
| --- | ---: | ---: | ---: |
| decode: read the frames, write the rows | 1.7 GB | 0.6 s | 5.6 s |
| sort and combine ahead | 2.3 GB | 0.8 s | 2.2 s |
| merge: new rows twice, candidates once, sets seven times | 1.1 GB | 0.4 s | 1.2 to 1.6 s |

**We are five times above the memory's limit.** The rest is instructions: unpacking pairs alone takes 2.4 to 2.8 s, and no other loop has over a twentieth of the profile. Halving it again needs fewer rows, or a format that decodes with vector instructions.

## Each change alone

| change | gain |
| --- | --- |
| A floor under a degraded distinct count's cutoff | The storm's merge 7.9 to 2.6 s, with the same 20,000 keys; smaller partitions and ranking only what can be listed came with it. Tenfold `wide`: 1.7 to 1.3 s, and 24,000 listed keys in place of 243,000 |
| Short coupons are tallied in a table of bytes, and not sorted | The merge 2.4 to 1.9 s. 41 MB cross in place of 30 |
| Heavy keys' coupons are combined before the close | The merge 1.69 to 1.20 s, for 0.80 s before the close. 49 MB cross |
| Blocks are decoded a measurement at a time | **Lost by itself:** the closing frames took 1.45 s in place of 1.25. A megabyte of frames does not stay in the cache, so each block missed it |
| The same, first touching each block in a loop of its own | 0.86 to 0.98 s. Those misses now overlap |
| Intervals by secants | About half of 0.09 s, on the path of the last answers |
| Pages as numbers, neighbouring pages, batches of 2 MB, a lighter lock | Within the noise, together. Kept, since they make fewer objects |
| One look at the bits for each short coupon | Unpacking 34 to 30 ns a pair, or 0.25 s, nearly all before the close. Dropped, as it needs two more paths in the decoder of untrusted input |
| Sorting half as many rows at once | Nothing. Dropped |

**The floor.** In the storm, "over 2,000 destinations" is sampled at 1 in 85. The cutoff that gives the least epsilon then falls to 1, so 2.8 million keys were counted and 320,000 ranked, for 20,000 to be listed.
In a tenfold storm dozens of counts listed thousands of keys that had been seen once, with a lower bound of 1. The floor is a quarter of the threshold, and at least six coupons if under a quarter of the pairs are sampled.
An answer that is `ok` never has one. Its price is a degraded answer's epsilon, which is computed from the cutoff that is used: by arithmetic it rises by up to a third where the list was not full.

**Combining ahead** raises the total a little, and is kept because the wait matters more. Last time it was rejected as too intricate. What made it simple is that reading a row twice is harmless, so nothing has to be invalidated.
It does not help where a switch is left out, or where the scan's shape has changed: that aggregator then reads the rows as before.

**Not built: a sampling level for each heavy key.** It would save about 0.9 s in all, and most of the bytes. But it would widen the heaviest keys' intervals from about 2% to 10%, and those are the keys that operators read.

## At full size, afterwards

`lab/timeline DIR --profile kestrel --coordinators 5 --recorded --seed 590231 --oracle-seconds 0 --warm-up 5 --epochs 6` at `79658002`, once, on another host than the table above. The changes to spare copies are in it too.
All 497 queries were `ok`, with every switch. The wait was 327 ms at the median and 406 at most, for 23.8 CPU-seconds, of which the workers took 9.0.

From the last seal to the commit now takes 145 to 185 ms, where it took 240. But the last seal came after 119 to 241 ms, where it had come after 104 to 150. That was not traced.
The coordinators' pauses added up to between 17 and 63 ms in each wait. G1 cannot meet its goal of 25 ms, so in a smaller run it kept the young generation at its least, and collected twice an epoch.
ZGC had no pauses, and six epochs of 281 to 314 ms. Then its run slowed to 850 ms and 52 CPU-seconds, for no known reason, so it was not adopted.

Both storms met their 1.5 s at `26a99f60`, once each, with every switch. Their seed, 408117, is the one that the floor was made on.
`kestrel` with the leader and one more killed took 1,238 ms at most, with 98.5% `ok`. Tenfold `wide` with the leader killed took 959 ms, with 78.7%.

`growth` with 1,996 queries still collapsed, with no wrong answer. Its first merge began at 3.5 s, and took 9 s to add up the summaries, in code that was cold. Later answers had 5% of the switches, and an epoch took 110 CPU-seconds, 33 of them in the workers.

## Pauses

**The late last seal was the harness.** We had suspected a timer, and read through the acknowledgements' thresholds and the pacer in vain. Then `lab/timeline` was given a column for the switch processes' pauses.
A player holds its switches' frames until they are finalized, and allocates most at the close. With only 700 switches, G1 stopped it for 36 to 74 ms before the last seal of every epoch.
No real fleet shares a collector, so players now use ZGC. At full size the last seal then came at 99 to 136 ms in all 20 warm epochs of two runs. **That is no gain of the product's.**
A run with the old players had a median of 259 ms too, so this explains the slow runs and not the usual wait.

**The coordinators' young generation** stayed at its least, 5% of the heap, since G1 cannot meet its goal. So each collected twice an epoch, and a merge waits for whichever is stopped.
The lab now sets 40% for 1,000 switches or more, beside its other options for such fleets, and the guide to deploying lists them. It is not shipped as the default, since no small heap was tested with it.

Calm `kestrel`, recorded, seed 408117, 487 queries, five coordinators on 24 of 32 quiet cores. Each was run once, in its own sandbox, and the first had a busier host.

| | waits that held a pause | wait: median; p99; longest | CPU-seconds |
| --- | ---: | --- | ---: |
| 5% | 9 of 11 | 259; 323; 326 ms | 26.9 |
| 40%, at `03e23ebb` | 2 of 13 | 229; 284; 444 ms | 23.0, and 20.2 in the last epoch |

The 444 ms was a client's read: that epoch's commit had come by 286. It was not traced. What is left is 105 ms to the last seal, 20 to the bounds, 95 to count, and 15 to commit.

Decoding buffers for pairs were handed out in the order in which a task met the counts, so all grew to the largest size and were then dropped. That was a quarter of the workers' allocation. They are now kept by count, which was not timed alone.

## More aggregators

The same epoch took 8.8 s with 3 participants, 9.0 with 6, and 9.5 with 12. So by processor time, twice the aggregators decode and merge 1.9 times the load. That leaves out sockets and the costs that every coordinator has.

## What is left

- Unpacking pairs is still a quarter of the workers' time. A format for vector instructions was not built: halving it would save about 1.2 of 23 CPU-seconds, and cost uplink bytes.
- A revision decodes only what it adds, and uses the combined coupons again. It still sketches and exchanges everything, for about 1.2 s.
- Admission refreshes at once when traffic jumps, which takes a core from a storm's first merge.
- `TimeBudget` still reckons with 22 ns to scan and 45 to decode. The tuner thins a storm by the same figures, so lowering them would spend these gains on more rows.
