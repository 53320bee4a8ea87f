# K-43. In a storm, first answers lack the busiest switches

**Open.** Where switches share cores that a storm fills, revision 0 can lack the busiest. The benchmark has passed once with the last fix, and its other seed has not been run since.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

In three runs of `lab bench storm-up` with 4,000 switches at `0f1b7579`, revision 0 had over 99% of the switches, but 80 to 82% of the traffic and 62 to 64% of the busiest switches.

## Cause

A build was made to log, for each switch and epoch, when it opened, sealed and had sent everything, with its processor time and its updates of sums. On 32 idle cores:

| | calm | the storm's first epoch | its later epochs |
| --- | ---: | ---: | ---: |
| a busy switch's processor time, s | 0.85 | 1.4 | 1.1 to 1.4 |
| its seal, s after the close (mean, by process) | 0.1 | 4 to 16 | up to 15 |
| a light switch's updates for each record | 4.7 | 12 to 15 | 3.3 to 7 |
| idle processor time, of 160 s | 65 | 3 | 1 |

So a busy switch needs under a third of a core, and did not get it. The generators took 4 to 6% of the switches' time. There were five causes.

1. **A growing duplicate filter ended the flow cache,** though both had room. In a storm's first epoch every filter grows, before any sampling threshold has risen. That cost the fleet about 45 s more.
2. **A busy switch had one turn in each round of its thread,** of at most 32,768 records, while each of the 58 others caught up wholly in its own. It needs 92 turns an epoch. So it bore all of any shortage.
3. The thread read its sockets only between rounds. Acknowledgements then came too seldom for a full uplink.
4. With one device filter in the plan, each switch worked out its own plan in each epoch, under a lock that the whole process shares.
5. A switch that had missed three cutoffs was awaited for only 570 ms, even once it had caught up.

## Fix

1. The cache goes on if it would last until the first tuning (`PreAggregation.lastsUntilTuning`).
2. `PollQueue` gives heavy switches two thirds of a thread while others are due too, unless those are 700 ms overdue.
3. It turns to the sockets every 5 ms.
4. `PlanCompiler` keeps an epoch's plans by which device filters apply.
5. A switch's own statuses say whether it is always late, so one timely status has it awaited again (`SwitchSession.keepsUp`). The history of missed cutoffs is gone.

At first the cache went on wherever it fitted. Another model noticed that this harmed newly busy switches, which then waited for tuning with an idle uplink.
In `lab study storm --workload wide,seed=1 --one-in 3`, the first epoch's widest bound was 8.5 times its epsilon without the fix, 102 times with that form, and is 6.4 times now. The last seal came after 453, 1,054 and 440 ms.

These were tried, each on one switch process of a run, and gained under 5%: huge pages, a heap touched in advance, the parallel collector, and sampling by the network's traffic where a switch stands alone. Eight times as many records in a poll saved a calm busy switch 4 to 14%.

## What remains

[With the last fix](../runs/storms-and-cold-fleets.md), the benchmark passed with 4,000 switches and seed 774013: every switch was in revision 0, within 1,342 ms. That is one run, and **seed 318447 has not been repeated.**

With the fix's first form that seed failed. By the switches' own times, they and the coordinators needed about 170 s of processor time an epoch, and the machine has 160. So the margin is likely small.

One more trial counted a switch's wait for its turn against its `ProcessorBudget`, and read traces in larger steps. The busy switches had nearly caught up by the storm's fifth epoch, and revision 0 had 87% of the traffic. That is no pass, and sheds more, so it was not kept.

With that form, only 77 to 83% of the first epoch's answers were `ok`, where the benchmark wants 95%. In virtual time 94% are now.

## Test

**The remainder has no marked test.** It needs the whole machine, and is not known to fail every time even there. Counting takes no time in the simulation, so a test there could only pause a switch, and would fail whatever the product did.
`lab bench storm-up --seed 318447` is its check.

`PreAggregationTest.goesOnWhenADuplicateFilterGrows`, `PollQueueTest`, and `KnownGapsTest.aBusySwitchThatMissedThreeCutoffsIsAwaitedUntilTheNext`.

## Cost

A switch that counts on time but never gets its frames through, as on a link of under 2 Mbps, now has every answer wait for the cutoff. A light switch that shares a busy thread can seal up to 700 ms later.
