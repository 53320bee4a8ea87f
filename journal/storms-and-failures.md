# Why answers stayed late after failures in a storm

**Outcome.** Four causes were traced in the recordings of [the second run on many machines](where-the-time-goes.md#the-second-run), reproduced in virtual time, and three of them fixed. The fourth, the wait for spare copies, stays. The epoch of the kill itself is still likely to be late on those machines.

## The problem

With 4,000 real switches in three sites, the leader and another coordinator were killed at a storm's close, and restarted 11 s later. Six of the next seven epochs were late. After a site's return, four epochs each waited for the cutoff.
We listed each late switch's seal and home, epoch by epoch, beside the steps of each merge and the coordinators' logs. Times are in ms after the close.

## What the recordings show

| epoch after the kills | 99% of the seals read, at the slowest home | the merge, from its start to its commit | what else happened |
| ---: | ---: | ---: | --- |
| 0 | past the cutoff | 1,850 | half of the fleet moved |
| 1 | 1,640 | 1,655 | |
| 2 | 1,002 | 1,522 | |
| 3 | 831 | 810 | |
| 4 | 666 | 1,480 | 1.1 GB of spare copies an epoch |
| 5 | past the cutoff | 1,002 | **a short pause, and 1,830 switches moved** |
| 6 | past the cutoff | 1,565 | **one link was late for 300 ms, and 1,790 moved** |
| 7 to 15 | 1,655, falling to 481 | 535 to 1,040 | more such links; one aggregator had half of the fleet |

- **The kills were over after two epochs.** The rest came from two hiccups of healthy machines. About ten exclusions of about 300 ms happened in that run without any fault. A busy switch that had moved gained only about 300 ms an epoch on its lateness.
- **The seals that were read up to 76 s late are no bug.** They belong to epochs whose cutoff a busy switch had missed. The rest of such an epoch is a backlog, and an uplink that is 90% used has little room for it. Those switches' next seals were mostly read within 2.4 s.
- **After the site's return,** its switches were still measuring old epochs in the first two, since they had had no tuning. In the next two, 16 of the 17 seals that took over 600 ms were made in time, on one machine whose switches had a backlog.
- **Three machines had time to spare.** They computed for about 35% of a merge, and two thirds of their workers' time went on decoding. A merge that lacks a switch whose rows it holds cannot use the sets that were combined ahead, so its counts were 8 to 10 MB a machine, where they had been 2 to 4. They crossed between the sites beside the spare copies, which began at the cutoff.

## A backlog stood before the open epoch

Timely frames do go first in the queue, but not in the pacer. A backlog fills the sliding window whenever that queue is empty, and rested only from one window before the close. The frames that it displaced then left in the last window, and displaced the seal.

A real sender and pacer in virtual time show it. Each figure is the mean and the latest of 160 seals, with an endless backlog and a round trip of 10 ms.

| an epoch's bytes | no backlog | it rests one window, as before | **two** | three | the backlog's kB an epoch: one; two; three |
| ---: | ---: | ---: | ---: | ---: | --- |
| 400 kB | 30; 30 | 54; 320 | 30; 30 | 30; 30 | 676; 512; 424 |
| 550 kB | 30; 30 | 362; 860 | 30; 30 | 30; 30 | 538; 434; 306 |
| 700 kB | 30; 30 | 423; 910 | 30; 50 | 30; 30 | 390; 322; 196 |
| 850 kB | 120; 420 | 503; 880 | 197; 420 | 120; 420 | 240; 194; 100 |
| 950 kB | 397; 620 | 661; 960 | 408; 630 | 397; 620 | 140; 111; 39 |

So a switch whose epochs exceed one window now rests its backlog for two. **That costs its backlog a fifth of its speed.**
We first built a forecast of the open epoch's frames from the last one's, which let the backlog have whatever that left. Every figure was the same as with two windows, so it was dropped. The column for three windows was measured with it.

In the same model, a switch of 850 kB that must send 330 kB again seals by 1,720 in the epoch after its move, and one of 950 kB by 1,550 in the second.

## A hiccup moved half of the fleet

A coordinator that left the view lost its switches at once, and after a pause it stayed out for 5 s. That is cheap with light switches. With large epochs it now keeps them until it would be silent, at 750 ms, and is not held down if it is back by then.
From a window before a close until the answers or the cutoff, that holds only if a single link is late. So a real failure near a close is acted on as early as before. One in mid-epoch costs a full uplink up to 100 kB more to catch up with.

Sparing it at all times was not built, since a site that is lost at a close would then cost 420 ms more.

## The cutoff left too little time

A large epoch has no last resort, and the cutoff left 1.3 s for merges of up to 1.65. The initiator now times the large merges that began at a cutoff. The next cutoffs, for a minute, leave the slowest of the last three and 200 ms.
The cutoff is never sooner than a full window of the pacer needs, which is 1,205 ms at a round trip of 90. **This gives up stragglers for the deadline,** and they follow in a revision.

Applied on paper to the table's merges, it makes epochs 1 to 6 on time, at 2,885 at the latest. The mean of the last two would have missed epoch 6.
Foreseeing the first slow merge from the number of survivors was rejected on paper too. In epoch 0 half of the moved switches had not arrived by 1,100, and the answer would still have been late.

Spare copies now also wait for a large merge that begins at the cutoff. They used to resume just then.

## While a site was away, answers waited for copies that never came

First answers that expect a revision [wait for their spare copies](bugs/K-202-switch-and-home-die-before-the-copy.md) until 750 ms before the cutoff. In each epoch without the site that we read, some aggregator waited to the end, though all seals were in by 330.
So the wait cost 600 ms, and we took it to protect nothing. At `aff7d442` a large epoch did not wait while an aggregator was out of the view.
**That was wrong, and is taken back:** a second failure could then lose a report that a revision needed ([K-2021](bugs/K-2021-large-epochs-do-not-wait-for-copies.md)).
The figures "after" below were measured without the wait. While a site is away, expect the median of about 1,413 ms again, and not 813. Neither table was measured again.

## Measured together

All changes were timed together against `6f8960e6d`, in turn, on an otherwise idle 32-core AMD EPYC VM with a stock kernel: `lab bench --profile kestrel --seed 90317 --recorded --coordinators 5 --sites 3 --warm-up 3 --oracle-seconds 0`.
The runs are few, and the coordinators' changes were not timed singly. Recorded switches do not report less when they are behind. Each wait is an epoch's longest.

| `storm-up --fault kill-two` | the kill's epoch | the eight after: wait; late ones | their switches |
| --- | --- | --- | --- |
| the two killed were one site's, before | 3,099; 2,847 switches | 2,648 to 3,411; 4 | 3,860, **falling to 1,485** |
| the same, after | 3,104; 3,104 switches | 2,432 to 3,064; 2 | 3,846 to 3,907 |
| they were of two sites, before | 2,882; all | 979 to 3,133; 1 | all but the slow |
| the same, after | 2,837; 3,997 | 976 to 1,624; 0 | all but the slow |

| `standard --fault lose-site` | the loss's epoch | the next five | the three after the return | switches in the first two of those |
| --- | ---: | --- | --- | --- |
| before | 1,720 | 947 to 1,578; median 1,413 | 2,536, 2,352, 2,355 | 3,458, 3,997 |
| after | 1,898 | 708 to 1,133; median 813 | 2,486, 1,932, 1,130 | 3,197, all |

**When a storm loses both coordinators of a site, the deadline is still missed by up to 104 ms, and 3% of the switches stay out of first answers.** The three that are left have four cores each. We did not trace why those switches stay late.
The epochs of a site's loss and of its return miss the target of 1.5 s.

### Two runs reported wrong answers

The first storm before the changes had 186, and the site's loss after them 540. Our script kept only the counts, so those very answers could not be looked at again.
The checker had a fault. It compared every revision with a merge from scratch, which a right [extension](../docs/accuracy.md#extending-an-answer) does not equal, and `ReferenceAnswersTest` shows one that it flagged.
A revision that differs from that merge must now equal the extension that one process makes of the streamed revision before it, and also agree with the merge within both bounds. A run prints how many did.

The site's loss was then run four more times with the same seed, at `e3240f961` and `d6e00fa96`. **Two runs had 669 and 560 revisions that the old checker would have flagged, and every one was a right extension.** No answer was wrong or missing in any. The storm was not repeated.
We did not find which reports were no longer held. Three of the five runs with these changes had extensions, and the one run before them had none, so not waiting for copies may contribute.

That host withheld up to 575 CPU-seconds of a run. One run had under half of its switches in most epochs even before the cut, with waits of up to 4.1 s. In the other three the loss's epoch took 1.7 to 2.6 s, the next four 0.7 to 1.2, and the return 2.5.

## The storm's tail

We had put it down to the 1,060 ms that a switch may plan for its closing reports. That was wrong. Of the 23 seals that took over a second in nine epochs without faults, 21 came from two of the 40 machines, and those were 5% and 9% idle.
A switch plans its uplink by the time of its records, so one that is behind makes its frames later and closer together than it planned. Without those two machines the last seal took 754 to 1,243 ms.

The frames of a recorded storm, put through a model of the pacer, all leave by 200 ms in its second epoch, and by 540 in its first. So the plan is prompt already, and coarser closing reports would cost accuracy for at most 200 ms. We left it.
The busiest switches use 90% of their uplinks, and flush 200 kB at 1,150 ms before the close. Whatever delays that flush delays the seal as much. An earlier flush would fill the last window with pairs instead, which is reasoned and was not tried.

## Not built

- **Merging ahead of the cutoff, and adding only the stragglers afterwards.** The [kept counts](cheap-revisions.md) could serve. But the second merge needs all six trips again, and the stragglers are the busiest switches, whose sampling levels can spoil what was kept.
- **Holding revisions back during a large merge.** The quickest merge in the table ran beside two of them.
- **Guesses for a restarted initiator.** It has none, so its first merge takes two more trips.
