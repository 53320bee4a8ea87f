# K-43. In a storm, first answers lack the busiest switches

**Open.** Where switches share cores that a storm fills, revision 0 can lack the busiest. The benchmark has passed once, on 32 idle cores. A likely cause on many machines is fixed in the lab, and that run has not been repeated.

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

## On many machines

With 100 switches of `kestrel` on each of 40 machines of eight cores, no revision 0 of 40 storm epochs had every switch. They lacked 16 to 122, though the machines were 58% busy at the median.

**Where the time goes.** `lab study storm` now times the generator and the meter apart. These are CPU-seconds an epoch for the whole fleet, scaled up from one switch in 80 (7 for `wide`). The machine was shared and full, and the same work varied by a third.

| | generators | meters | the busiest generator; meter | last seal, by the uplink alone |
| --- | ---: | ---: | --- | ---: |
| `kestrel`, calm | 46 | 370 | 0.06; 0.69 | 374 ms |
| the storm's first epoch | 134 | 1,127 | 0.16; 1.56 | 505 ms |
| its second | 123 | 944 | 0.14; 1.40 | 601 ms |
| `wide`, calm | 3 | 64 | 0.05; 0.95 | 311 ms |
| the storm's first epoch | 11 | 170 | 0.15; 2.43 | 427 ms |
| its second | 12 | 154 | 0.15; 2.10 | 417 ms |

- **The generator** has 6 to 12% of the time.
- **The uplink** is not the cause. It holds the last seal for 0.6 s, and some answers that lacked switches came after 956 ms, before any cutoff. So those switches were not awaited, which means that they were 2 s behind in counting.
- **The tuner** shapes the cost. About 45% of a storm epoch's work falls in its first second, while sampling thresholds trail the traffic.
- **The meter** of the busiest switch needs a third of a core. No switch is short of time by itself, so none sheds anything.

**The likely cause** is that a switch never leaves its thread, and the lab dealt each machine's 100 switches to 17. We added up that run's own traffic by thread, at the 0.39 µs a record of the table.
A machine needs 29 of its 40 s. The mean thread needs 1.7 s of an epoch's 5, but the fullest 4.5 s. 248 switches are on threads that need over 3.75 s, and 166 over 4 s. The hosts withheld up to a quarter of the time, and such a thread then falls behind for as long as the storm lasts.

**The fix** is in the lab, since a real switch has its own processor: busy generated switches get a thread each, and the kernel spreads them. If a whole machine is short, each switch's own `ProcessorBudget` then sees that. This rests on the sums above, and no run on many machines has confirmed it.

**What failed.** The commit "Try having switches that share a busy thread sample less" had `PollQueue` tell each switch how long it had waited. One that trailed by too much halved the samples of the sums that were on pace to leave their envelopes.
In a flood that 40 queries sample, that took a thread's lag from over 2 s to under 0.4 s. On `kestrel`, with six switches on a thread that had two thirds of the speed it needed, it saved nothing: the lag grew by 2 to 3.6 s an epoch, and the reports fell by under 1%.
A storm's time goes to the first second, when nothing is yet known to be beyond its envelope, and after that mostly to work that every record needs. The model gave a trailing switch no later tuning, as coordinators do, so it may understate the gain.

**`wide` on one machine** needs 165 to 180 CPU-seconds in the table's conditions, before sockets and coordinators. On 24 cores that other work shared, a run had last-resort answers even before its storm, and says nothing. A third of a switch's time there is the emptying of its flow cache, whose cost follows the flows and not the records.

## Test

**The remainder has no marked test.** It needs the whole machine, and is not known to fail every time even there. Counting takes no time in the simulation, so a test there could only pause a switch, and would fail whatever the product did.
`lab bench storm-up --seed 318447` is its check.

`PreAggregationTest.goesOnWhenADuplicateFilterGrows`, `PollQueueTest`, and `KnownGapsTest.aBusySwitchThatMissedThreeCutoffsIsAwaitedUntilTheNext`.

## Cost

A switch that counts on time but never gets its frames through, as on a link of under 2 Mbps, now has every answer wait for the cutoff. A light switch that shares a busy thread can seal up to 700 ms later.
