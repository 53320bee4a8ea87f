# One schedule for an epoch

## The problem

With 4,000 real switches in three sites 90 ms apart, a calm answer took 1,780 ms and a storm's 2,293, for a limit of 480. The coordinators mostly waited. A review found that five formulas chose the cutoff, that the choice could change during a close, and that credit, the switches and admission each planned for another.
At 90 ms the cutoff, the merge's messages, an election and the commit added up to 3,065 ms.

We took the wait for a matter of the cutoff. [A traced run](runs/real-fleet-traced.md) showed that it was mostly three other things:

| what an epoch waited for | how long |
| --- | --- |
| spare copies, whenever one switch lagged. This was the 780 ms that we had blamed on the lagging switches themselves | until 930 ms |
| a seal that was made at about 96 ms, and then waited in its switch for the acknowledgement of the frames before it | 280 ms at the median, and up to 1,139 |
| in a storm, switches that had caught up a little, were awaited again, and did not come. Each such change also withdrew the standing merge | until the cutoff, in 11 epochs of 16 |

## The design

**One formula.** Three of the five turned out to be one: the latest moment that leaves time for a failure, less an allowance for lost packets, but no sooner than the switches that can be in the answer need. It gives exactly the old usual, paced and overfull cutoffs at every round trip from 40 ms on.
`TimeBudget.schedule` computes an `EpochSchedule`, whose constructor refuses moments that are out of order or that pass the deadline. `FirstMergeTiming` fixes it from the close to the deadline.
The merge, the last resort, credit and the judgement of lagging switches read that object. A switch computes the same from the round trip that it is told.

Admission computes it from the *stated* round trip. We had it follow the measured one, and took that back: its capacity is also where the tuner sheds load, and falls to a sixth at 200 ms. So a reroute would have degraded admitted queries inside their envelopes. That is reasoned.

The schedule is not sent. Its two inputs are in the heartbeats already, and coordinators that do not hear each other are in no merge together. A switch is not told that links are paced, since credit then decides what it sends.

**Answers at hand, in place of a learned cutoff.** The fourth formula moved the cutoff by the last three slow merges. It came one epoch too late, and then cost a minute's answers their late switches (K-3031). An earlier form had predicted from the epoch's bytes, and [was replaced by that one](cutoff.md).
Both guess how long a merge will take. A provisional merge needs no guess: it starts when the seals pause, or at the fallback, and its answers are held. If the merge is slow, they are the answers. If it is quick, the next one adds the late switches, and builds on its counts as a revision does.
Large epochs had none, because two such merges starve each other. So a large epoch's next merge waits until the provisional one says that it is prepared, unless the last awaited switch comes before the cutoff, which ends it.

**A stalled aggregator is waited for.** The fifth formula extended the cutoff after a loss, but only in small epochs, and with five coordinators at 90 ms by nothing. So a stall of a second cost a third of the switches.
Now any epoch waits until the last merge for switches that have lost their home, or whose reports lie at an absent aggregator. A merge whose participant wakes is released though that one is out of the view.
At each assembler, held answers give way until the last turn to a merge that is nearly done and has over a twentieth more switches, since the two may have different initiators.
This spends the time that was kept for a *second* failure: a leader that is lost during such a wait makes the epoch late. One stall is far more common. The longer wait holds while an aggregator with awaited switches is out of the view, and for switches that are still sending in the epoch of a dismissal and the next.

**Behind at the close.** A home names the switches that two statuses in a row have shown to be further behind than the cutoff. That overrides the 1.5 s for which the others remember a switch as keeping up, and it holds until the epoch's deadline.
One status would drop a switch that was only paused. If over a tenth of the fleet is named, nobody is dropped so, since they will catch up together. This replaces a limit of 2 s and a patience of 15 s.

**The last frames.** A switch sends at most 64 kB beyond what is acknowledged, and about 480 of `kestrel`'s close with 64 to 80. A sealed epoch may now have two such windows if that ends it. If its home fails just then, up to 64 kB more of that second's uplink is wasted. The sweeps of failovers on full uplinks pass as before.

## What was tried and not built

- **An answer from each aggregator's first message** was [proved and simulated](answers-from-first-messages.md). It would cover a fifth of the wait, and make no calm epoch wholly `ok`.
- **Participants that go on by themselves at the cutoff** would save the release's trip. But one that wakes from a stall would go on before it had read its sockets, and only the initiator knows of a switch that has moved. Reasoned only.
- **An earlier cutoff,** at about 1,300 ms, would make every sum add up with no provisional merge. A full uplink needs 1,455 with the worst clock, so switches would have to plan smaller closing bursts, which admission prices. Reasoned only.

## Wrong guesses

- That the simulation would show the stall's cost. The old code passed the same sweep, since its reports are so small that copies and resends are instant. `LargeEpochTest` shows it, with reports of a megabyte and no copies.
- That a switch which has delivered stays awaited. It has no more to say, so it expired from the awaited set while its report lay at the stalled aggregator, and the others' answers went out at once.
- That an epoch is large by its view. With the one large aggregator stalled, the others fell to the last resort, and published one switch.
- That it is enough to release every provisional merge at the last resort. The poorer one won the race. The fullest now goes first.
- That held answers should wait for an absent aggregator until the last resort. With real switches the commit after a loss took 300 to 530 ms, where 250 are allowed, so three epochs whose answers were ready by 2,250 ms were read at 2,994 to 3,089. They now leave at the last merge.
- That a provisional merge may keep the processors until it is prepared. One that was begun during a stall, without a third of the switches, then held up the whole merge when the aggregator woke, and won. That cost two of 16 recorded stalls and one of nine real ones their switches. It is now ended.

## What does not add up

Up to a round trip of 100 ms, a stall of a second or a budgeted election fits after the cutoff (`TimeBudgetTest`). Beyond that it does not, and at 300 ms no failure fits after a full uplink's last frames.
Even at 90 ms, a leader that stalls while it commits at the cutoff is late if the election is among the slowest measured: 3,033 ms in the simulation. Both remain [K-16](bugs/K-16-time-budgets-exceeded.md).

## Results

[The real fleet's page](runs/real-fleet-on-one-schedule.md) has the phases, and [the run before it](runs/real-fleet-traced.md) those of the old design. The recorded rows are of `kestrel` in three sites on a quiet machine of 32 cores, with the seed 811203 and a dead switch.
Few have the three alternating runs that we meant to make.

| | 0.2.0 | aim | now | runs | what stands in the way |
| --- | --- | --- | --- | ---: | --- |
| real switches, calm median | 1,780 ms | 900 | 622 | 1 | |
| real switches, a storm's median | 2,293 | 1,400 | **2,088** | 1 | about seven switches' full uplinks |
| recorded, calm median | 858, 760, 762 | 500 | **839, 867, 881** | 3 | the merge takes 400 to 640 ms from its release, with five coordinators on one machine |
| recorded, calm slowest | 2,299, 1,414, 1,074 | | 1,142, 1,157, 1,233 | 3 | |
| recorded, a site's loss and return | 2,361 to 3,069 | 1,500 | **not measured** | 0 | our time limit ended the runs. Real switches had 1,133 for the loss and **3,067** for the return |
| recorded, a cold first epoch | 2,751 to 2,947, lacking up to 60 | 2,000, with 99.9% | **2,682 to 2,724, lacking 48 to 526** | 3 | [compilation](a-switch-by-itself.md) is the likely cause |
| recorded, 1% of the switches 30 s behind | 1,017 | calm, and 100 more | 813 | 1 | |
| recorded, 16 stalls of a second | 4 late, 7 lacking over 0.1% | none | **1 to 5 late, 2 to 8 lacking** | 4 | below |
| real switches, a cold first epoch | 3,177, with 700 switches | 2,000, with 99.9% | 1,747, with **99.85%** | 1 | six switches |
| a switch's own process against a packed one | 2.1 to 2.7 times | 1.3 | **1.7 to 2.1** | | [compilation](a-switch-by-itself.md) |

**On one machine the calm wait has not fallen, and may have risen.** The coordinators also use about a quarter more processor time: 41 to 43 s an epoch, against 32 to 37. Only the new code had a switch that lagged by a minute, since 0.2.0's lab cannot play one, and that costs a revision of every epoch. How much of the difference it explains was not measured.

**Stalls.** The best of the four runs was of an earlier commit, and the worst, with a wait of 7.3 s, had a busy host. So we have not shown that stalls are better than in 0.2.0 on one machine.
The traces show two causes. A silence of 750 ms still moves the stalled coordinator's switches, which then send their reports again. And when it wakes, a provisional merge starts before it has read its sockets, and holds the processors while the rest arrive.
In 13 of the 17 epochs that lacked switches, the last merge began at about 2,420 ms, usually just after a fuller one had been withdrawn because switches had moved, at times only four to six. We tried letting that merge wait for the moved reports, or go on without them, and starting a second provisional merge without a pause in the seals. In one run on a busy host, 8 of 16 epochs lacked over 0.1% of the switches and 8 were late, so neither was kept.
The provisional merge that began at the coordinator's return was not even prepared a second later: the woken coordinator decodes its backlog, on cores that all five share.

**A storm with two of five killed,** in one site and with a dead switch, ran twice on each release, alternately: `lab bench storm-up --profile kestrel --seed 811203 --recorded --coordinators 5 --dead 3999 --fault kill-two --oracle-seconds 0 --warm-up 4`.
All four passed with 497 queries, 99.24% `ok`, at least 99.9% of the switches, and no answer late, missing or found wrong. None was counted exactly. The new code's first run had the busiest host, and one epoch's revisions fewer, which we did not trace.

| | 0.2.0 | `e9e32387` |
| --- | --- | --- |
| median wait, ms | 921, 952 | 1,158, 964 |
| slowest read | 2,213, 2,208 | 2,616, 2,121 |
| coordinators' processor time an epoch, s | 54.5, 53.3 | 65.4, 58.8 |
| disk at each, MB | 915, 893 | 1,870, 2,499 |

**What each change gained by itself** was measured only in the simulation and in small runs, on its own page: [open epochs](open-epochs-on-disk.md), [a switch by itself](a-switch-by-itself.md), and the pages of the bugs. At full size they ran together. The calm gain over the traced run is mostly in the last seal, which is read at 198 ms where it was at 461.

**What was not deleted.** The last resort and the provisional merge remain, as do three of the five dampers on suspicion. `aggregation` has grown by about 2,200 lines since 0.2.0, with the backlog's changes.

## Tests that changed

Three tests forced the cutoff with a clock that was 1.9 s slow. Such a switch is now not awaited at all, so they use one that stands still for 1.95 s at each close, which forces every epoch's cutoff where the clock forced three.
`LargeEpochTest.afterASlowMergeTheNextCutoffKeepsTheDeadline` asserted that the first slow epoch was late and the second not. `LargeEpochsTest.slowMergesKeepTheDeadlineFromTheFirstOn` replaces it.
`TimeBudgetTest` no longer asserts that a second merge fits after an extended wait, for the reason above.

A model that had not written the change read these. It found the three that force the cutoff as strict, and **two weaker**: that property of `TimeBudgetTest` has no successor, and the slow merge's replacement slows its tasks, where the old test held its commit for 1.5 s. A commit that slow after the cutoff is now late in every epoch, where the learned cutoff saved all but the first. Both are counted under K-16.
It also counted 8,238 answers and revisions exactly through aimed faults on real processes, and found none wrong, but could not confirm that its starved runs had large epochs. Two of its leads are not followed up: a switch whose seal lies unread at a stalled home can expire from the awaited set (4 of 25 such epochs), and `WindowQueue` proposes a provisional merge's window at once if that follows an unanswered epoch.

A second such model found four older tests of folding reports weaker in effect, since they now run without the disk that production uses. 
No second reader has seen the replaced tests of suspicion, the chunk pool, saved reports, refused changes and departed labels, nor `ConsoleCoverageIT`, whose panel had depended on which key the clock made the largest.
