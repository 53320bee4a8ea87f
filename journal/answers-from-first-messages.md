# Answers from first messages

**Verdict: not built.** An answer can be made from each aggregator's first message alone, and its bound is true. But floors that are cheap leave 1 to 2% of the calm answers `degraded` inside their envelopes, and floors that assure `ok` take seven times the merge's bytes and eleven times its counting.
So the exact round would stay, and so would the last resort. The gain would be at most 200 ms, and a stall would be covered only if it began in about a quarter of the wait, on three aggregators of five.

## The problem

[The merge](../docs/merge.md) waits for every participant three times: for declarations, sketches and counts. So any of them can block every answer.
A review proposed that the first message carry the locally heavy keys and a bound on all others. An assembler would answer from what had arrived, and the exact round would only tighten that. It was to replace the last resort and the provisional merge.

## The bound

This builds on [the proofs for the exact merge](../docs/accuracy.md). They give an event of probability 1 − δ on which, for every key and **every** x, an observation X ≥ x implies v ≥ lower(x), and X ≤ x implies v ≤ upper(x). Both functions depend only on declarations, which first messages have.
So it is enough to find L ≤ X ≤ U for certain. Then v lies in [lower(L), upper(U)] on the same event. That costs no δ, and floors may depend on the data.

Aggregator a has a *floor* fₐ, and F is their sum. It sends each key whose local amount is above fₐ. For a key that it does not send, let hₐ ≤ fₐ bound the local amount: the floor itself, or its sketch's bucket.
It has counted every bucket that is above the floor, so such a bucket can give its largest unsent key, and any other its total. Let H be the sum of hₐ over the aggregators that did not send the key. Each switch is counted at one aggregator, as today.

**Sums.** The amount is the sum of the key's reports. X adds up the aggregators' amounts, and none is negative. So if the sent ones add up to S, then S ≤ X ≤ S + H.

**Distinct counts.** The amount is the number of the key's different coupons, and a sent key comes with all of them. An aggregator counts at its own level, which is no higher than the merge's. So it has every coupon below the merge's cut, and the receiver drops the others.
With a lossless filter, X is the size of the union of the aggregators' sets. If the sent ones' union has S, then S ≤ X ≤ S + H.

**Behind a lossy filter that lower end is false.** A coupon that k switches sent counts with the chance g(k), and g(1) = 1 while g(2) = ⅔. So a hidden report can *lower* X.
Let S be the observation from the sent sets, with their numbers of switches, and let the exact merge use the same coins. At most H coupons have another k there, and each changes X by at most 1. So S − H ≤ X ≤ S + H.
The study's check fails on a recording of 30 switches if the lower end is taken as S.

**A key that nobody sent** has 0 ≤ X ≤ F, in all three cases.

**A window's pane.** A pane that keeps S for the sent keys, and then drops keys of at most f′, lacks at most F + f′ of any key. [The proof for windows](../docs/windows.md#why-the-bound-holds) holds with that as the pane's floor: as slack for a sum, and as dropped coupons for a distinct count, whose filter is lossless there.
So a window stays `ok` if F + f′ is within today's floor. For a sum that is at most 0.4εT for each epoch's part of T. For a distinct count it is at most 120 coupons over the whole window: 10 an epoch for a minute, and 2 for five minutes, to be divided among five aggregators.
A pane with a higher floor is saved in the log, and widens every answer that covers it, for up to five minutes. The same holds for a series. Panes were not simulated, since the standard mix has no window.

### The epsilon that it must state

Give each sent key the interval [ℓ, u] = [lower(L), upper(U)]. Whichever keys are listed, the contract's three statements and its limit on widths hold with the largest of

    (T − ℓ)/T  and  (u − ℓ)/(3·max(T, estimate))     for a listed key,
    (u − T)/T                                        for a sent key that is not listed,
    (upper(F) − T)/T                                 for all other keys.

The first is statement 2, the second the limit on widths, and the last two are statement 1. Statement 3 is the interval itself. Each key is listed if that costs less than leaving it out.

That depends on the keys, and promise 5 does not: an admitted query is `ok` in *any* traffic inside its envelope. Let c₁ be the least x with lower(x) ≥ (1 − ε)T, and c₂ the least with upper(x) > (1 + ε)T. A key may be listed if L ≥ c₁, and left out if U < c₂.
So every key can be decided if no range is wider than the *headroom* c₂ − c₁. A wider range can be placed across both. Ranges reach F less the smallest floor, and twice that behind a lossy filter.
We call floors within the headroom *assured*, though the limit on widths could ask for still lower ones. In the worst case, ε grows by about F/2T, or F/T behind a lossy filter, with T in reported units.

Switches spend the query's error to save counters and uplink, so little is left. The median headroom in calm was 7 to 12% of the cutoff, by kind, and the least was 1%. More would have to be reserved at admission, which would admit fewer queries. That was not tried.

## The simulation

```sh
./highwater lab study first-messages --workload kestrel,seed=770431,switches=2000,storm-up=5
```

It records the standard mix with the product's admission, meters and tuner, and decodes the reports with the product's code. 486 queries were admitted, and 2,000 switches took 10 minutes to record on four cores of a shared AMD EPYC machine, at a load of 30 to 85.
Three sites have a third of the switches each, and two, two and one aggregators. An aggregator's floor is a part of its own share of the threshold: by its traffic for a share, and by its switches otherwise. So it needs no guess. Queries on one measurement take the lowest.

**Checks.** For every floor, every key's exact observation lay in its range: 22 million keys in each calm epoch, and 28 and 31 million in the storm's. Every key that the product's merge listed had the same upper end by those observations, or behind a lossy filter an interval that met it. The oracle was not run.

These are the first of two calm epochs. The second's counts of `ok` differ by at most 11, and from 0.25 down, with the sketch, by at most 3. Times are of all five aggregators, and the mean of both epochs.

| F/T | the rest by | `ok` of 486 | volume, of 58 | customers: sent, of 120; received, of 119 | services, of 114 | distinct, of 75 | the others' ε: median, worst | the same, times the asked | MB | counting; adding, ms |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- | --- | ---: | --- |
| today | | 486 | 58 | 120; 119 | 114 | 75 | | | 25 first, 30 in all | 670; 100 |
| 0.75 | floor | 246 | 40 | 46; 20 | 69 | 71 | 0.37, 0.96 | 1.80, 4.26 | 22 | 890; 70 |
| 0.75 | sketch | 421 | 53 | 102; 94 | 100 | 72 | 0.26, 0.57 | 1.24, 2.40 | 27 | |
| 0.5 | floor | 337 | 46 | 80; 56 | 84 | 71 | 0.28, 0.78 | 1.41, 2.67 | 25 | 1,060; 90 |
| 0.5 | sketch | 466 | 56 | 112; 115 | 111 | 72 | 0.18, 0.53 | 1.21, 2.11 | 29 | |
| 0.25 | floor | 432 | 53 | 105; 96 | 106 | 72 | 0.24, 0.60 | 1.19, 1.64 | 30 | 1,910; 130 |
| **0.25** | **sketch** | **480** | 57 | 119; 118 | 114 | 72 | 0.37, 0.53 | 1.15, 1.55 | **35** | |
| 0.1 | floor | 481 | 56 | 120; 118 | 114 | 73 | 0.21, 0.50 | 1.10, 1.25 | 39 | 3,470; 230 |
| 0.1 | sketch | 484 | 57 | 120; 119 | 114 | 74 | 0.30, 0.30 | 1.20, 1.20 | 43 | |
| 0.05 | sketch | 485 | 58 | 120; 119 | 114 | 74 | 0.27 | 1.08 | 54 | 5,460; 400 |
| 0.02 | sketch | 485 | 58 | 120; 119 | 114 | 74 | 0.25 | 1.02 | 102 | 6,660; 1,170 |
| **assured** | floor | **486** | 58 | 120; 119 | 114 | 75 | | | **213** | 7,660; 5,000 |
| 0 | floor | 486 | 58 | 120; 119 | 114 | 75 | | | 363 | 9,000; 7,340 |

"Assured" gives each measurement the highest floors within its headroom, known here from the same epoch. The epoch's reports had 270 MB.
Bytes are in the product's formats, and include a participant's to itself. Today's are from its merge over five equal aggregators, with early counts.
Times are the study's own code in every row, without the sketch that all rows need. It allocates for each key, so it overstates the low floors. For today's candidates it wrote 19.7 MB, where the product wrote 24, early guesses included.

The storm's first epoch, with the sketch. The times are of that epoch alone.

| F/T | `ok` of 486 | volume | sent; received | services | distinct | the others' ε, times the asked: median, worst | MB | counting; adding, ms |
| --- | ---: | ---: | --- | ---: | ---: | --- | ---: | --- |
| today's candidates | 477 | | | | | | 43 | 1,290; 310 |
| 0.5 | 439 | 57 | 115; 111 | 86 | 70 | 1.21, 10.7 | 35 | 1,160; 130 |
| 0.25 | 462 | 58 | 120; 118 | 96 | 70 | 1.15, 6.4 | 46 | 2,010; 290 |
| 0.1 | 474 | 58 | 120; 119 | 107 | 70 | 1.08, 5.6 | 73 | 4,750; 880 |
| 0.05 | 478 | 58 | 120; 119 | 111 | 70 | 1.21, 5.6 | 95 | 6,940; 1,470 |
| assured, where any are | 482 | 58 | 120; 119 | 114 | 71 | 3.24, 5.6 | 280 | 9,710; 5,910 |

The first row's bytes are the study's own. The product sent 73 MB in that epoch, of which 53 were sketches.
In the storm's second epoch it again made 477 answers `ok`, and sent 41 MB. Floors of 0.25 gave 469 for 48 MB, and assured ones 482 for 354 MB.

**At full size.** With 1,000 switches (`seed=518203`, 420 queries), today's first messages had 13 MB, those at 0.25 with the sketch 18, and assured ones 101. Floors of 0.25 left 4 and 5 answers `degraded` in the calm epochs, and 20 in each of the storm's, where the product left 13 and 7.
So bytes about double with the fleet, and 4,000 switches would send about 70 MB at 0.25 and 430 assured, for today's 50. That is extrapolated.

What the tables show:

- **No common floor above 0 made a whole calm epoch `ok`,** in any of the four. A revision must add a switch, so those answers would stay `degraded`. Or they would wait for the exact round, and then an epoch's last answer is no sooner.
- **Sums are cheap, and distinct counts are not.** The assured floors of all 411 sums take under 2 MB in calm, and 22 in the storm. The other 212 MB are coupons, where today's candidates have 19.
- **This traffic is kind to floors.** Most of its heavy keys enter everywhere, so all five aggregators send them and their counts are exact. Traffic that differs by site would have more keys with a hidden part. That is reasoned.

## What it would protect, and gain

This is reasoned from measured phases. Times are in ms after the close, for the last aggregator.

| calm | sketches sent | candidates | counts sent | end | from sketches to counts |
| --- | ---: | ---: | ---: | ---: | ---: |
| [recorded and rough](the-wait-in-three-rough-sites.md#where-the-time-went) | 390 | received at 525 | 661 | 997 | 271, or 27% |
| [real switches](where-the-time-goes.md#the-second-run) | 413 | named at 569 | 629 | 865 | 216, or 25% |
| real switches and a slow machine, at `eb42b7bc` | 1,034 | named at 1,192 | 1,326 | 1,752 | 292, or 17% |

| a stall that begins | with first messages |
| --- | --- |
| before the aggregator's first message, which follows its last seal | **No help.** The answer waits, or lacks a sixth or a third of the switches. Only their copies or resends can bring those |
| between that and its counts | **Covered,** for the answers that are `ok`, on the three aggregators outside the leader's site |
| on one of those three, after its counts | Harmless today |
| on a reducer or assembler, before it proposes | No help, unless every first message also goes to a second site, which doubles the bytes and the adding |
| on the leader, before the commit | No help |

The last column of the first table is also the most that calm answers could gain, if counting were free. But **the second scan is not saved.** It moves before the first message, and at 0.25 it is nearly three times as large. As today, part of it could be done ahead of the close.
What is saved is the two trips in which candidates are named: 135 ms in the recorded run, and about 200 with real switches. Early counts already cross during those trips, so the gain would be smaller still.

A stall of a second needs none of this. An epoch that would be answered within 1,400 ms can wait for the participant, and be on time with every switch, provided that the silence restarts nothing and moves no switch. A longer stall needs the copies in either design.

## A side finding

With exact counts, the rule above made 482 of the storm's first answers `ok`, where the product made 477. With 1,000 switches it made 415, and the product 407.
The product states the ε of its cutoff, even when no key lies near it. Stating it by the keys' own intervals needs no first messages, and may be worth building. The study leaves out the limit on listed keys, which could account for some of the difference.
