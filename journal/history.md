# Series

## The problem

Answers were gone after an hour, so "what happened at 03:10?" and a customer's 95th percentile had no answer. Scraping answers into Prometheus adds up intervals, so errors never cancel, and a key below the threshold is never seen at all.

## The design

A kept query is a window of one epoch, so the merge, revisions and the log treat its panes as they already did. The leader adds finished minutes up, and the log carries each step once. Coordinators keep steps in plain files.

| question | choice | what lost, and why (by reasoning, unless a run is named) |
| --- | --- | --- |
| Who adds panes up? | The leader, off the log's thread. | The state machine would hold answers up while it worked, and its logarithms could differ in the last bit between processors. |
| Where do steps live? | In files outside snapshots. | In the store, 10 GB would be in every snapshot that is sent, and be read at each start before the node could vote. |
| Which store? | Files that are only appended to. | A second RocksDB brings write stalls and compactions, and one bad block can cost the whole database. |
| How does a node know what it lacks? | Names follow from the first and last minute of a run. | A list of files in the state has 9,600 entries for each query if files are hourly. |
| What holds a step between the log and its file? | Memory, which a snapshot includes. | My first design kept two hours of steps in the store, and dropped them once a majority had confirmed its files. It needed a protocol of its own, and gave no more safety. |
| What does a step store? | Intervals. | Observations would need the bounds, and every version of the query, at each read for 400 days. The cost is that errors cancel only within 1, 5 or 60 minutes. |
| What is an hour made from? | Pooled steps that the store keeps for that hour. | From the leader's files, a leader with a new disk could not roll up. |
| Which δ? | The query's, for each stored step. | The sum of the epochs' is allowed, and takes about a tenth off a width. But a month's percentile would then have a δ of 0.5. |
| A run that ends inside an hour? | Its last minutes and five-minute steps are kept as long as hours are. | Partial steps would need a last roll-up, which a backup or a lost cluster never gets. |
| Backups? | Pages in a second file, restored through the log. | The backup is one document, of bounded size. |

## Accuracy

`SeriesAccuracyTest` runs five minutes of 2,000 uneven customers through real meters and merges, on four switches.

Unsampled, the furthest end of any interval of the 799 customers over 10 Mbps was 1.42% off with `> 10 Mbps WITHIN 5%`, and 0.53% with `WITHIN 2%`. The switches' slack decides that, and slack does not cancel.
Floors cost a steady customer nothing, since only the panes that lack a key add theirs to its upper end.

On samples of 1 in 4,096 I expected the sampling to decide the width, and was wrong. Samples force a high threshold on one epoch, and the switches' slack and the floor follow that threshold.
The table has each width as a multiple of 6.1 standard deviations to each side, which is what 2,000 intervals need at δ = 10⁻⁶. The query is `> 10 Gbps WITHIN 50%`, and customer n has 480,000/n samples.

| part of ε for counting | listed | customer 1 | 16 | 128 | 1,024 | worst |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 164 | 1.35 | 2.11 | 6.57 | not listed | 9.20 |
| 0.03 | 1,811 | 1.15 | 1.28 | 1.56 | 3.15 | 4.48 |
| **0.001** | 2,000 | 1.12 | 1.17 | 1.27 | 1.40 | 1.48 |

So admission now has a kept query of labels count every sample, where that is cheap: 2,064 counters for 2,048 labels. The target of 1.3 is met from about 1,000 samples a step on, and missed below that.
Keys that are not labels still get the first row. I did not measure what picking a tilt for each size of key gains by itself.

## Size and speed

`HistoryBench` puts 400 days of 2,000 labels on three real coordinators, under eight generated switches and 20 kept queries in the first run, or 9 in the second. All processes shared four cores of a machine whose load average was over 60, so these times are upper bounds.
The labels are random letters, and one in a hundred is absent from each step, so no two steps share their column of keys.

| | target | first run: heaps, and the quick compiler only | second run: quickselect, and the full compiler |
| --- | --- | --- | --- |
| on disk | 1 GB | 911 MB | 911 MB |
| a day's plot, five-minute steps, top 24 | 300 ms | 265, 218, 230 ms | 441, 396, 260 ms |
| a month's 95th percentile of all | 2 s | 6.2, 6.1, 8.7 s | **3.8, 3.5, 2.9 s** |
| a month's median of all | | over 30 s | 4.5, 4.0, 3.0 s |
| 399 days in steps of a day | | | 2.8, 2.2, 2.4 s |
| the refusal of a month with all keys | quick | | 0.3 to 0.5 s |

I first kept each key's largest values in a binary heap, and guessed that its cache misses would not matter. There are 4,000 heaps, of up to 35 kB each. The two changes between the runs were not timed apart.
**The percentile misses its target here,** and has not been timed on a quiet machine. It takes only a little longer than the 399 days, which read about as many keys and select nothing, so decoding is what is left. Steps could be decoded on several threads.

### Reading faster

A month is 17 million keys in 200 MB, so 2 s allows 115 ns for each. My guess that decoding was what was left was half right: a profile gave a quarter to the order statistics, a sixth to comparing keys, and a sixth to zstd.
The table has the reader alone, on the bench's data, as the thread's CPU time for the second and third request of two processes. The load average was 60 to 107 on 32 cores, and runs of one version differ by up to 0.4 s. All versions gave the same result.

| each change on top of those above | a month's 95th percentile |
| --- | --- |
| before | 3.2 to 3.6 s |
| no `Arrays.fill` of four values, which the profile blamed for 16% | 3.0 to 3.4 s |
| a column of keys compared with the last one in runs, and loops in place of streams | 2.6 to 3.0 s |
| varints of up to eight bytes without a branch | 2.6 to 3.0 s: no gain by itself |
| points handed to the keys in blocks, since 4,000 buffers are on as many pages (`KeyPercentiles`) | 2.4 to 2.6 s |
| a partition without branches | 2.3 to 2.6 s |
| buffers reused, and the loop over values in a method of its own | 2.0 to 2.2 s |
| the same for the loop over a point's keys, in a later round where the row above took 1.8 to 2.0 s | **1.7 to 1.9 s** |
| no estimates computed, which was not kept | 1.7 to 1.8 s |

A new process's first request takes 0.7 s more, for compiling. A day's plot takes 75 to 110 ms once compiled, as against 90 to 140 ms before.
A quarter of what is left is zstd, on a column of keys that the bench makes differ in every step. Steps with the same keys skip that. More threads were not tried, since they would take cores from the merge.

Through the API, `HistoryBench` then gave the following. Its processes shared three cores at a load average of 35 to 45, and it times these requests just after it has restored the 10.9 GB.

| | target | three requests, of which the first is cold |
| --- | --- | --- |
| a day's plot | 300 ms | **398, 439,** 177 ms |
| a month's 95th percentile | 2 s | **2.27, 2.09, 2.03 s** |
| a month's median | | 2.7, 2.8, 2.8 s |
| 399 days in steps of a day | | 1.9, 2.2, 1.9 s |

So both targets were missed there, the plot only by a process's first requests.

### Reading on several threads

I guessed that a quiet machine would close the gap, and it did not: the first requests still took 311 ms and 2.03 s. A new profile gave 30% to zstd, 20% to the values, 15% to the order statistics and 10% to comparing keys. With no larger part left, the range is now cut into stretches of time, each for a thread.
A request takes half of the cores, and at most four, so that the merge keeps the rest.

A percentile does not depend on the order of its points. So the threads share each key's buffers, under a lock for each key. Buffers for each thread would have needed no lock, but four times the 250 MB that a request may take; that was not built.
On one thread the new reader is as fast as the old, and four threads take a quarter more processor time. Both gave the same results on one and on four threads.

`HistoryBench` gave these for five requests, of which the first is cold. The three runs overlapped, on separate cores of an otherwise idle machine with 32 AMD EPYC cores. Each was run once.

| ms | target | one thread, 14 cores | four threads, 14 cores | one thread, on 3 cores for all processes |
| --- | --- | --- | --- | --- |
| a day's plot | 300 | **311,** 142, 95, 83, 78 | 157, 83, 70, 50, 55 | **598,** 225, 112, 120, 238 |
| a day in minutes | | 255 to 348 | 131 to 196 | 314 to 658 |
| a month's 95th percentile | 2,000 | **2,025,** 1,509, 1,831, 1,865, 1,713 | 716, 538, 588, 818, 521 | **2,784, 2,515, 2,936, 2,115,** 1,724 |
| a month's median | | 1,903 to 2,825 | 685 to 1,714 | 2,156 to 4,024 |
| 399 days in steps of a day | | 1,135 to 2,252 | 316 to 817 | 1,202 to 1,678 |

Three cores have since been given two threads, which was not timed. What stands in the way of more is that each step has its own compressed column of keys. Keys that were numbered once for a file would save 40%, but a step could then no longer be copied or checked by itself.

### A return with an empty disk

With an empty disk, a coordinator was ready after 7.6 s, and had copied 1.8 GB after 52 s. The slowest of 100 answers meanwhile reached a client 265 ms after its close.
In the first run it copied 10.9 GB in about 305 s. **20 of 1,240 answers were late then,** which is as many as one epoch has, by up to 7.7 s after the close. The returning coordinator also lost touch with the majority once.
I do not know whether the copying or the overloaded machine caused that, since the run's logs were deleted before I looked. A later run, whose logs were kept, had late answers too.
In three runs on a quiet machine none was late, and the slowest of 2,940 took 348 ms ([Y-4](bugs/Y-4-late-answers-while-history-is-copied.md)).

## What the overview lost

Its top panels had 30 s windows, which a kept query cannot have. At 33 Gbps of samples, that raises their threshold from 800 Mbps to 4 Gbps ([the figures](overview.md#the-window-and-the-epsilon)), so smaller keys appear only with the first minute's step. At 850 Gbps the threshold is the same.
Keeping both kinds would have doubled the overview's queries. The page leaves the newest answers out while they list fewer keys than the last step, unless one has doubled.

## Tests

`SeriesThroughFaultsTest` keeps every sum of four simulated scenarios, and holds each point to exact counts on 12 seeds of each. It passed at its first run, as did `SeriesIT` on real processes. The recipe for Grafana has not been tried against a running Grafana.

The work added about 4,150 lines of product code, and removed 170.

## Sizes and widths, at `ef18d310`

Admission reserves `history` for a full series: about 18 bytes for each key above half the floor, in each of up to 24,000 steps. A step keeps smaller keys too while its reservation has room.
The budget is a fifth of the disk, or `history_megabytes`. What cancelled queries still hold, and what standing ones take beyond their reservations, is taken off it. A full budget refuses new queries, and drops no step.

On samples, a kept query of labels has every sample counted, if that takes under 15% of each budget. A five-minute interval is then 1.1 to 1.3 times as wide as the sampling forces, and up to 1.5 times for a few hundred samples. With other keys it is several times as wide below the threshold.
