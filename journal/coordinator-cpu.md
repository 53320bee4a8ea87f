# The coordinators' time that touches no row

**Outcome.** Recorded `kestrel` takes 23.0 CPU-seconds an epoch where it took 24.7. Tuning takes a fifth of the bytes, and young collections no longer fall on a close. **The target of 14 CPU-seconds is missed.** This follows [the cost of a merge](merge-cost.md).

## The profile

`lab bench --profile kestrel --coordinators 5 --recorded --smooth --seed 310577`, at `118fae26`, with async-profiler in each coordinator. These are CPU-seconds of all five, as the mean of the run's eighth to thirteenth epoch.
The machine was a 32-thread Xeon VM at a load of 60 to 100, so the times are about a third too long.

| threads | an epoch | in the 300 ms after the close | what they do |
| --- | ---: | ---: | --- |
| workers | 11.9 | 2.4 | unpacking pairs 3.3, writing rows 3.7, sorting and combining ahead 2.4, the merge 2.3 |
| `reports` | 4.6 | 0.5 | spare copies 0.7, progress 0.6, messages to switches 0.6, statistics 0.5 |
| compilers | 3.7 | 0.3 | they had fallen to 1.4 two epochs later |
| `switches` | 3.3 | 0.3 | a third is the kernel's |
| `peers` | 2.5 | 0.3 | mostly spare copies |
| `admission` | 2.0 | 0.1 | half is the refresh that a coordinator on standby makes once a minute |
| the log | 1.7 | 0.1 | heartbeats and polls |
| collector | 0.6 | 0.1 | |

Outside the workers, no single cost is over a fortieth of the whole. We also read the profile of a run with real switches on 46 machines, and of recorded `growth` with 8,000 switches on starved cores.

## Each change alone

*Profile* is the time under the changed code, in that run and in one like it afterwards, with a load of about 50. Code that had not changed differed by up to a tenth between them.
*Alone* is the median of 12 to 16 passes over one recorded epoch on one thread, with the old and the new code running at once. Times are for all five coordinators, in ms an epoch.

| change | profile | alone |
| --- | --- | --- |
| Progress: one direct lookup for each measurement, and rounding without a branch | 514 to 280 | 392 to 185, with the same tunings |
| Samples stay packed from a switch's home until admission reads them | 444 to 421, with the heartbeats' parsing | a peer 49 to 8, and 81 to 13 MB allocated; the homes 61 to 84 |
| Fresh statistics are found in two arrays | 55 to 1 | |
| A message is copied once (`MessageAssembler`) | 808 to 588 | |
| A spare copy is stored from the message that it came in | 355 to 227 | |
| A coordinator on standby reads no sampling rates | 320 to 74 | |
| The log does not make its directory at each step | 103 to 42 | |
| Spare copies' cursors are reviewed only after an epoch was dropped | 27 to 0 | |
| One receipt for all the messages of a millisecond | 83 to 70, which is noise. It is for a plan's delivery, which a recording lacks | |
| Tuning as differences | 46 more to encode, and 1,154 to 1,032 to send | 27.3 to 4.9 MB |

Two more were not timed afterwards. With real switches and a new query each second, reading every session's confirmation took 156 ms of the `reports` thread's 2,480, and now reads one array.
On starved `growth`, listing all queries at each tick of a late epoch took about 800 of 8,900. The last resort now stops at the first query that lacks an answer, and the others read no thresholds.

**Slices.** A new query went to all of a home's switches in one task, at 10 to 20 µs each. With 20,000 that would be a silence of 200 to 400 ms (arithmetic), at which peers leave a coordinator out. It now sends 384 messages at a time.

## Collections

Each coordinator allocates about 750 MB an epoch, so its eden of 1.6 GB was collected every second epoch, for 30 to 70 ms. Allocation is fastest at a close, and an answer waits for whichever of five is stopped.

| | young collections in the measured epochs | from 400 ms before a close to 700 ms after |
| --- | ---: | ---: |
| when the eden is full | 25 in 8 epochs | 9 |
| 3 s after the close, if the eden would not last an epoch | 32 in 10 epochs | 0 |

Java cannot ask for a young collection alone, so `YoungGeneration` allocates the rest of the eden. That costs 114 ms an epoch.
`System.gc` would do it too, but its marking took about 300 ms each time, which would be 900 an epoch, and it adds a pause of its own. [ZGC](merge-cost.md#pauses) had lost before.
In a storm an epoch can fill the eden by itself, and a collection then comes when it must.

## All together

`lab bench --profile kestrel --coordinators 5 --recorded --smooth --seed 730749 --oracle-seconds 0 --warm-up 5 --epochs 9`, on a quiet 32-core AMD EPYC VM. One build with these changes and one without ran in turn, three times each.
All 496 queries were `ok` with every switch, and equalled the recording's answers.

| | without | with |
| --- | --- | --- |
| CPU-seconds an epoch | 25.2, 24.7, 23.7 | 24.1, 23.0, 22.3 |
| the median wait, ms | 244, 246, 233 | 245, 232, 234 |
| the 99th percentile of nine epochs' answers | 293, 276, 284 | 289, 276, 267 |
| the longest | 468, 280, 293 | 453, 280, 274 |
| young collections near a close, of about 20 ms here | 29 of 81 | 0 of 72 |

The waits differ by less than the runs do, so no gain is claimed for them. The time was still falling in each run's last epochs, to 20.3 at best, as the compilers finished.
In three of the 54 epochs a few answers were read 200 ms after the rest, with and without the changes. That is TCP's shortest timeout, so we suspect a client's connection. It was not traced.

## Wrong guesses, and what was left alone

- **That switches send empty blocks.** They do not. Of an epoch's 1.8 million blocks, the 380,000 of up to 14 bytes are 0.8% of the frames' bytes, and the bound needs their summaries. The format is unchanged.
- **That differences would save a second.** A tuning is 900 bytes, and costs little beside its system call. They are kept for the bytes, which grow with switches times queries.
  Hardly an entry is the same twice, since all traffic grows. But most grow by the same step, which is what `VolumeDifference` leaves out.
- **Tuning only for what a switch has seen** was not built. Each message would be encoded by itself, and a switch needs the forecast before its first matching record.
- **Progress to peers only when it has changed** was not built, since in a large fleet it always has.
- **Unpacking.** 85% of the groups have one coupon, which [one look at the bits](merge-cost.md#each-change-alone) would read an eighth faster. That is a hundredth of the whole.

## What stands in the way

The rows alone take 12 of these 31 CPU-seconds, and 9 on a quiet machine. Spare copies take about 2.5, and the 78,000 recorded messages of switches, with their statuses and answers, about 5. So 14 needs fewer pairs, or a format for vector instructions, and no spare copies in calm.

The `reports` thread is still one. By these profiles it spends about 0.5 ms an epoch on each of its own switches with 500 queries, and 0.6 ms with 2,000, spare copies included. Half of it therefore carries about 4,000 switches, so 100,000 need 25 aggregators.
Two of its costs do not fall with more aggregators (arithmetic). Each reads every switch's statistics, at about 5 µs: 0.5 s an epoch for 100,000. And each hears every other's progress 62 times an epoch, which for 30 aggregators and 2,000 queries is 36 MB. Both need adding up by site.

Rounds of a plan's delivery are spaced by an aggregator's own switches, not the fleet's. That is 250 ms for 4,000, and was left alone. It would pass the patience of 1.5 s at 24,000.
