# What a switch gives up when it is overloaded

**Outcome.** A switch degrades only the measurements that it can prove are beyond their envelope. It plans at most one window of its pacer for after the close, and the whole fleet samples each distinct count at one level.
In a tripled storm on `kestrel`, 491 of 493 answers are then `ok`, and the last report leaves 1.09 s after the close. The price is a wasteful first epoch, in which 80% of the pairs sent are discarded.

The parts, in the order of the work:

1. [Keeping a query `ok` inside its own envelope](#keeping-a-query-ok-inside-its-own-envelope)
2. [One sampling level, and one window after the close](#one-sampling-level-and-one-window-after-the-close)

## Keeping a query `ok` inside its own envelope

[The campaign at 3c2da1f](runs/fault-check-before-the-rewrite.md#earlier-rounds) had 18 answers that were degraded though their own traffic was inside their envelope: 11 distinct counts, at up to
2,046 times the epsilon asked, and 7 sums. They had been counted by hand, since `lab check` excused storms and outages.

All runs here were on 7 cores of a 32-core AMD EPYC VM shared with other work, by the author of the fixes, while other parts of the switch were changing too.

### First the check

`lab check` now has `ENVELOPE`: every degraded answer or revision, in any epoch, is held against its 201 by the oracle's count at all switches. On the old
record of seed 102 it finds 17 of 38,863, where the hand count, of first answers only, had 6.

`lab study envelope` had no faults, so it found nothing. It now has a storm after an outage, with some queries that were admitted in an earlier storm, and merges
every epoch again without a third of the switches.

| cause | reproduced by | before | after |
| --- | --- | --- | --- |
| A count was thinned for a backlog that was not its own | the study on `demo,seed=104,switches=25`; `CrowdedSwitchTest` | ε 203 for 0.3; 6.9 for 0.3 | `ok` |
| The sum furthest over *last epoch's use* was degraded, inside its envelope or not | `CrowdedSwitchTest` | ε 2 for 0.3 | `ok` |
| A share had spent error against traffic that then went missing | the study without a third, on three fleets of 25 and one of 200, with 27 epochs each | 7 answers, and 17 at 200 switches, one at 1.6 times its epsilon | 0, and 4 that are at most 1% over |
| An absolute threshold borrowed from lenders that had little of its traffic | `LoanTest` only | up to 1.67 times the error budget | at most all of it |

The last is my reading of the sums that healthy runs degrade just inside their envelope. **No study run showed one**, at up to 1,000 switches, with this fix or without, so it is not confirmed.

### One rule for who is degraded

Only what is beyond its envelope at this switch. Those share what the others leave, and at least 15%. That replaced `spareInnocents`, the discounts in
`mostToBlame`, the handicaps and their probation. The work was in knowing who is beyond.

| evidence | verdict |
| --- | --- |
| Its pace so far (the old rule) | A burst looks like a storm. That is how the promise was broken |
| Its reports against those reserved (also the old rule) | A crowded filter sends pairs again, so the neighbours' flood counts against it (reasoned) |
| Send the lowest hashes first, and decide at the close | Needs no guess at all, but needs frames that can be withdrawn. Only reasoned about |
| **Proof:** its exact traffic, or a small bitmap of its pairs (`PairGauge`), has passed the envelope | Chosen. But every epoch of a storm would spend the whole reservation first, and a backlog would never drain (reasoned) |
| **Or it was proved in the last epoch, and its traffic has not eased** | Chosen as well. It is wrong only in the epoch in which a storm ends |

I had planned to put each measurement's reserved bytes in the plan. The envelope is there already, and is what was promised; a reservation is only an estimate.

Promise 2 needs a last resort, since admission books switch by switch and entry points move. A switch that would miss the first answer *even on a link that
never failed* degrades anything, those furthest into their envelope first.

Three storm epochs of the study, on `wide,switches=25,load=0.25`, before and just after the rule (d4dc133):

| seed | code | `ok` | the worst epsilon, times that asked | busiest uplink, kB |
| --- | --- | --- | --- | --- |
| 102 | before | 231, 229, 230 of 233 | 10; 4,200; 168 | 1,164; 897; 843 |
| | after | 228, 230, 230 | 9; 16; 5 | 1,166; 1,022; 916 |
| 107 | before | 299, 295, 296 of 299 | 1; 996; 1,513 | 1,197; 983; 936 |
| | after | 297, 296, 297 | 2; 6; 3 | 1,197; 946; 1,038 |

At the admitted traffic and at twice that, the busiest uplink grew by about 1%.

**The price.** A storm's first epoch costs its whole reservation whatever the backlog, so a switch that was held up then catches up later.
And when the whole mix is forced on an idle network, so that nearly all is beyond a tiny envelope, the first epoch of traffic is worse: 411 `ok` of 500
against 421 on 200 `wide` switches, and 217 against 382 on 25 at 2.5 times the load. Later epochs are within about 3%.

**Wrong guesses.** Pairs come fastest early in an epoch, so I forecast them as a power of the time, of 0.7 or 0.5. That filled the uplink (1,060 kB, not 790) and
saved no answer: a later cut has to be deeper. Thinning early to protect last epoch's claims degraded 10 counts of a mix that fitted, and was removed.

### Standing alone

A switch's sampling thresholds and random rounding were priced by the network's traffic, less its largest switch. A share's threshold shrinks with every switch that is missing,
so no such bound is safe against all failures. Only a switch's own traffic is. I expected that to be far too expensive:

| million reports an epoch: as admitted, twice, storm | by the network's traffic | by its own, with budget transfers | by its own, with none |
| --- | --- | --- | --- |
| `demo`, 25 switches | 0.48, 0.81, 1.40 | 0.48, 0.81, 1.42 | 0.48, 0.81, 1.32 |
| `wide`, 200 switches | 1.35, 2.23, 3.11 | 1.45, 2.52, 3.82 | 1.45, 2.03, 2.39 |

Neither had any answer degraded without a third of the switches. Random errors cancel only over many switches, so a small fleet gains nothing from them.
Switches now stand alone in a fleet of up to 100, and for a share of matching traffic that enters at a few switches, which were 15 of the 17 failures at 200.
The processor's cost of the lower sampling thresholds was not measured, so a switch with over 2 million records an epoch keeps the network's sampling thresholds.

### A third of a large fleet

That left the promise broken when many switches of a large fleet are missing. There nearly all error budget goes on random errors, which shrink only as the root of
the traffic that is left. `lab study envelope --workload wide,seed=1,switches=1000 --epochs 2 --unchecked` admits 462 queries, and none is degraded inside its envelope
while all switches contribute. Without a third of them, 30 to 47 shares were in each calm epoch, by up to 16%. The envelope does not excuse that, and neither do `lab check` and the study.

Counting on only 0.6 of the lower bound (`Outlook.thresholdAtLeast`) cured it in all nine epochs of one run. It cost 13% more reports at the admitted traffic and 23% more at twice that, in every
healthy epoch, and would lower the sampling thresholds too. But the sampling thresholds need not follow, as they have only a twelfth of the error. Pricing variance alone, with the same command and `--epochs 1`:

| part counted on | degraded without a third, in the nine epochs | million reports: as admitted, twice |
| ---: | ---: | ---: |
| 1 | 182 | 9.9, 18.9 |
| 0.75 | 0 | 10.5, 19.6 |
| 0.65 | 0 | 10.7, 20.1 |
| 0.55 | 0 | 11.1, 20.5 |

We took **0.7** (`SumAllowance.surviving`), and admission costs sums by it too: a promise is worth 6% more reports. `MissingSwitchesTest` fails without it.

Taking the budget transfer out of admission's model too cut `wide,seed=107,switches=25,load=0.25` from 299 admitted to 259, though the study gave the same figures there with and without budget transfers. So the model was left.

### On real processes

`lab sim --seeds 1-1000` passed on the final rule.

`lab chaos --isolate --workload wide,switches=25,load=0.25 --seed S --coordinators N`, three at a time, with every kind of fault once. The last two had
`--kinds pause-third,cut-third --faults 30 --oracle-epochs 10`, to hold busy switches up in storms.

| code | seed | voters | load average | degraded inside the envelope, of answers and revisions | other checks |
| --- | --- | --- | --- | --- | --- |
| the rule, as in d4dc133 | 102 | 5 | 54 | 0 of 40,713 | passed |
| | 107 | 3 | 54 | 0 of 44,213 | passed |
| | 108 | 5 | 53 | 0 of 41,731 | **failed**: `LATE_REPORTS`, 2 of 127 |
| and the fix below | 108 | 5 | 31 | 0 of 39,353 | passed |
| | 201 | 3 | 27 | 0 of 30,126 | passed |
| | 202 | 3 | 27 | 0 of 33,269 | passed |

**The failure is probably the price above.** The storm's busy switch was paused for its first two epochs, and a coordinator was killed 5 s after it woke. Its revisions
came up to 1.9 s later than the check allows. In the study a tripled storm read only 1.2 to 1.5 envelopes on the gauge, and 1.15 was needed for the next epoch to know early.
So it may have paid in full for every epoch. The gauge already reads low, and that second margin is gone. The failure was not reproduced, and a seed does not fix how faults fall
among storms, so the later passes do not prove the fix. In seed 202, with faults back to back, a storm's first epoch got its last revision after 30.7 s.

## One sampling level, and one window after the close

**Result.** A switch plans at most one window of its pacer for after the close, and the fleet samples each distinct count at one level.
In a tripled storm on `kestrel` the last seal leaves after 1.09 s, where it took 2.04, and 491 of 493 answers are `ok`, where 422 of 456 were.
From the second epoch on, 6 to 19% of pairs are discarded, where 72% were. **In the first epoch 80% still are,** and a storm on `wide`
costs more answers than before. Rations are gone. [The design](../docs/overload.md) has 16 constants where there were 29.

### The problem

A switch could plan to be 1.9 s late, which left no time for a failover. Each thinned its pairs alone, while the merge uses the lowest
probability of any. And a ration, which reacted two epochs after distress, took over twenty epochs to go away.

### How it was measured

`highwater lab study storm --workload kestrel,seed=90417 --one-in 50` admits the mix against all 4,000 switches, and then runs every fiftieth
in virtual time. It counts no keys, and takes each epsilon from what switches declare. Times are those of an uplink that drains evenly, which
the real pacer is never behind. One seed and one run each, on 3 cores of a 32-core AMD EPYC VM. Admission and the duplicate filter
changed meanwhile, so "before" has fewer queries and less of the uplink booked.

| | code | `ok` | MB upstream | ms to the last seal | million pairs | of those discarded |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| calm | before | 456 of 456 | 522 | 784 | 68 | 0 |
| | after | 493 of 493 | 555 | 361 | 71 | 0 |
| storm, first epoch | before | 422 | 1,483 | 2,040 | 192 | 141 |
| | after | 491 | 1,112 | 1,090 | 172 | 137 |
| storm, second epoch | before | 452 | 996 | 1,710 | 165 | 119 |
| | after | 492 | 885 | 785 | 122 | 24 |
| the first calm epoch after it | after | 493 | 559 | 459 | 71 | 0 |
| tenfold (`--growth 10`), three epochs | after | 362, 398, 432 | 1,634 at most | 1,097 at most | 212, 119, 137 | 207, 51, 70 |

No sum was degraded inside its envelope. The study cannot tell that of distinct counts; `lab study envelope --workload wide,seed=1,switches=200` can, and found none.

A sample misses the worst switch, which sets a count's level. With the storm's 211 busiest switches added by hand, the first epoch's last seal
left after 1,093 ms, and five counts were degraded. The largest, "over 2,000 destinations", had 146 times its epsilon. That run's sums were weighted wrongly, and were not used.

With `--merge-capacity 150000000`, later epochs had 81 million pairs instead of 120 to 161, and only that count was degraded.

### Why the first epoch stays wasteful

Nothing may be thinned before it has used its envelope up, since a burst that stops would otherwise degrade a query inside its envelope.
On a fully booked uplink that moment came 3.6 s into the epoch, with three quarters of the pairs sent and almost no room left. The cut then has to be
deep, and all that was sent above it is lost. The network's total passes its envelope no sooner (reasoned). Only a weaker promise, or less booking, would change this.

On `wide`, whose 40 busy switches are short of both budgets, the limit has a price. Before, 453 of 479 answers were `ok` in the first epoch,
with the last seal after 1.64 s, and 465 in the second. Now they are 429 of 489 after 1.09 s, and 461 (`--one-in 3`).

### What was tried

| option | result |
| --- | --- |
| Forecast pairs linearly, or by a power law alone | The first 250 ms come at three times the mean rate. Later storm epochs used 680 to 750 kB of the busiest uplink, at 2.2 to 2.3 times the epsilon |
| **Cap the forecast** at three times the demand so far, or last epoch's | 1,020 to 1,130 kB, at 1.4 to 1.6 times |
| Once it must thin, aim to have all pairs gone by the close | A late cut is then very deep: 77 of 139 million discarded. **Aiming at 80% of the room:** 9 to 12 |
| Forecast the sums' early reports too | Alternate epochs were thinned far too much (2.5, 1.7 and 2.9 times the epsilon). Dropped |
| Let sums beyond their envelope take all spare uplink at once | As many `ok` on `wide`, but seals at 1,079 ms instead of 414. They now get only what the link keeps up with |
| A fixed floor of 34 kB for the counts that are thinned | It was granted anew at every look. One switch overshot by 150 kB, and 127 sums were degraded at the close. The floor now shrinks with the room |
| Follow the highest level of any switch | One switch could degrade any count (reasoned). **The second highest** |

**My wrong guess** was that pairs were the storm's problem. Nearly half of the first epoch's bytes, and 33 of its 34 degraded answers, were sums, and
budget transfer was the cause: without it 454 answers were `ok`, not 422. A borrower got more while few others borrowed, and last epoch's terms held for
the first 900 ms. By my reading its error budget then fell, and its count-min filters, sized for the larger error budget, clogged. Now a borrower gets what it would if all busy
switches borrowed, and a lender that has turned busy leaves the sum at its first message. The blow-up has not come back.

### A query that overruns its reservation

A switch used to degrade whoever was furthest over *last epoch's use*, so a lasting overrun earned the largest claim. The plan now carries what admission
reserved for each query. Taking that from each new traffic snapshot was rejected, as the traffic snapshot would soon price the overrun in.

`OverrunIT` admits three queries on a few hundred keys, and turns the traffic into a scan of the same volume. The old code degraded a neighbour.
So did my first version: the scan's closing reports crowded out a distinct count. Pairs now leave room only for closing reports that were reserved,
and an early report is made only if all of it fits.

### False progress

One switch's progress could degrade a quarter of all answers, and the reason named whichever honest switch was busiest. The tuner left out the largest
switch, but took each switch's word for its size. It now keeps the account itself, at 4 bytes for each switch and measurement.
`FalseProgressIT` fails on the old code with an honest switch blamed. It needs 200 enrolled switches, as in a small fleet each goes by its own traffic.

Naming a switch for its size was rejected, since a flood at one link looks the same. It is named only if its statistics message contradicts it, or it claims more
than the fleet and sends none. A liar whose statistics message agrees with its progress is limited, but only admission's check of statistics messages can name it.

### Do budget transfer, early flushes and the tuner pay?

Yes, all three, so none was deleted. The same study with `--policy ours,no-budget-transfer,no-early-flush,no-tuning`, on 4,000 switches:

| | switched off | calm: MB | MB after the close | ms to the last seal | `ok` at twice the traffic | `ok` in a storm's second epoch |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `kestrel`, 493 queries, `--one-in 50` | nothing | 555 | 104 | 361 | 493 | 492 |
| | budget transfer | 553 | 105 | 372 | 493 | 492 |
| | early flushes | 502 | 224 | 783 | 493 | 491 |
| | the tuner | 880 | 541 | 822 | 492 | 451 |
| `wide`, 489 queries, `--one-in 3` | nothing | 193 | 73 | 321 | 489 | 461 |
| | budget transfer | 145 | 60 | 420 | 483 | 446 |
| | early flushes | 165 | 133 | 662 | 489 | 463 |
| | the tuner | 232 | 192 | 681 | 467 | 396 |

Budget transfer buys nothing on `kestrel`. On `wide` it costs a third more bytes, and without it three sums are degraded inside their envelope at twice the traffic.
Early flushes cost 11 to 17% more bytes, and halve both what waits for the close and the time to the last seal.

## The order of giving way, at `ef18d310`

A switch plans to have at most 225 kB left to send at the close, which takes 1.06 s. When its reports would not fit, it degrades measurements in this order (`LoadShedding`):

1. **Those beyond their envelope,** the largest first. One that is already degraded is preferred, so that few answers suffer.
2. **Sums that are about to pass their envelope.**
3. **Those that have overrun their reservation.**
4. **Any other.**

The last three give way only if the switch would be late even on a link that never failed. That degrades answers inside their envelopes, which is a bug (Q-8).
A measurement is beyond its envelope only once this epoch's traffic has really passed it.

A sum is first reported early, and then has its allowed error doubled (`TableFullPolicy`). A distinct count lowers its sampling probability (`PairThrottle`).

### When a switch is short of time

A switch times its own work on the records (`ProcessorBudget`), so a pause is no shortage. Most of that work is for sampled records, so the largest samplers are cut down to one level (`SampleThrottle`).

1. **Those beyond their envelope** give way once the counting thread is busy for over three quarters of the time. Later epochs keep their allowance, until one has time to spare.
2. **Any other** gives way if the switch would still be over 0.3 s behind at the close. That takes more packets than admission reserves for, and is a bug too (S-102).

Those that give way keep 2 million samples a second between them. Sums of a router's packet samples are never sampled again.
