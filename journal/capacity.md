# How much of the standard mix fits, and whether admission knows

All figures are from `highwater lab study` in virtual time, seed 1, one run each, `--epochs 1`, on a
32-core AMD EPYC VM shared with other work. Bytes are reports alone. The oracle was off unless said.

## The problem

The first run of the whole mix on `wide` gave about 400 `ok` answers of 500. A busy switch there has a
million records and 200,000 pairs an epoch. Counting its keys exactly showed why:

- The 420 sums needed about 77,000 counters, though far fewer keys were above their local thresholds. I had
  expected a Misra-Gries table to hold the heavy keys and a little tail. Swept all the time, it holds the
  keys of 1/threshold draws, and most of those are light.
- The 80 distinct counts wanted about 1.7 MB of a 1.06 MB uplink (estimated from part of them), and 26,000
  counters of duplicate filter.

## What was changed

| change | result |
| --- | --- |
| More of the error to local thresholds (67% and 90% of it in sweeps, from 55% and 75%), lending, and reporting early the measurements slowest to refill, not the largest | sums alone on `wide`: from 388 `ok` of 420 to 420, and the busiest uplink from 972 kB to 112 kB |
| Coarsening the few largest distinct counts, with [tighter pairs](pair-encoding.md) | distinct counts alone on `wide`: from 28 `ok` of 80 to 72 |
| A sample of flows and a count of pairs in the census | without it, 60 million packets pass for 60 million pairs (reasoned) |
| Sizing the duplicate filter before it overflows, and leaving new sums their counters | first epoch of 60 `kestrel` switches: from 10 degraded to none |

Tried and dropped: sorting pairs and packing them bit by bit took 6.5 bytes a report, and was not kept
beside the byte-wise grouping, against which it was not compared directly. A keyless filter in front of the
table, and dropping each key's first sampled pair against a declared slack, were only reasoned about. The
second looks worth about half of the pairs' bytes where few switches are busy, and is the next thing to try.

## One busy switch was overbooked

Fault tests on `wide,seed=101,switches=25,load=0.25` had degraded distinct counts in most epochs. In the
simulator its busy switch used 897 kB where 819 were reserved, twofold headroom included. I suspected the
exact duplicate filter. Printing modelled and real bytes for each measurement showed that it was a small part:

| cause | evidence | change |
| --- | --- | --- |
| The flow sample undercounts a busy switch's pairs | 34,000 to 41,000 for 50,000 | scale by the switch's own count |
| Packing was fitted to one large measurement, but many share a batch | 5.9 bytes a pair modelled, 7.0 to 7.6 real | the saving depends on the measurement's pairs |
| The compact filter was crowded, or grew in a first epoch, and so forgot | on `demo,load=2.5`, 76,000 reports in the first epoch and 54,000 in the next | size it from last epoch's pairs, and before the exact filter |
| When lending began in mid-epoch, a lender lost credit that it had spent, and could not sweep | 515 kB of early reports from a switch of 88,000 records | it lends on later traffic only; none early |

"Over 2,000 destinations" there is now modelled at 122 kB and uses 113; it was 80 and 121 to 151.

Three things went wrong on the way. With true costs, distinct counts filled their 90% of the uplink and `demo`
fell from 472 admitted to 330, so their part now starts at 70%. I then blamed lenders for being too large.
Halving the size up to which a switch lends degraded 19 answers on `demo`, and cut 200 `wide` switches from
193 admitted to 156. Lending less and less with size gave 172, and left 5 degraded on `demo,load=2.5`. Both
were dropped.

| W | admitted before, after | not `ok` before, after | first epoch's uplink kB used before, after |
| --- | --- | --- | --- |
| `wide,seed=101,switches=25,load=0.25` | 259, 243 | 0, 0 | 897, 457 |
| `wide,seed=3,switches=200` | 193, 193 | 0, 0 | 619, 622 |
| `kestrel,seed=1,switches=60` | 156, 151 | 0, 0 | 417, 369 |
| `demo,seed=1` | 472, 470 | 0, 0 | 616, 563 |
| `demo,seed=1,load=2.5` | 250, 286 | 3, 0 | 1,172, 525 |

**The fault test that found this still failed afterwards**, with degraded answers in 10 of 12 epochs
(`highwater lab chaos --dir D --isolate --seed 101 --kinds cut-inbound --faults 4`). It has a fifth cause.
Its clients began 0.3 s after the first epoch of traffic closed, before any census. Admission took the
network for idle, and gave that query an envelope of 177 pairs at a switch that has 50,000. On the same
traffic and real processes, with no faults and the clients started 14 s after `lab up`
(`lab chaos --cluster`), all 2,016 answers of 10 epochs were `ok`. Admission could wait for the first
census when it knows that traffic flows; that is not built.

## Where it stands

`highwater lab study admission --workload W --epochs 1`, headroom 2, before the changes of the last
section, which has the newer figures. `wide` at full size and the idle start were not run again.

| W | mix admitted | not `ok` in 4 epochs | counters reserved, needed | uplink kB reserved, used |
| --- | --- | --- | --- | --- |
| `wide,seed=1` | 175 | 0 of 702 | 63,800, 37,596 | 1,000, 515 |
| `kestrel,seed=1,switches=60` | 156 | 0 of 637 | 63,368, 60,615 | 931, 417 |
| `demo,seed=1` | 472 | 0 of 1,874 | 61,188, 53,057 | 900, 616 |
| `demo,seed=1,load=2.5` | 250 | 3 of 992 | 62,890, 55,552 | 859, 1,172 |
| `demo,seed=1,start=2` (submitted idle) | 500 | 2 of 1,985 | | |

**The target of 500 admitted and 99.9% `ok` on `wide` is missed.** Submitted idle, 464 of the 488
then standing were `ok` in the third epoch of traffic. `kestrel` was not run at its full size.
The first-come order matters: "over 2,000 destinations" alone reserves most of an uplink and a third of the
counters.

Admitting more was tried. With counters costed at under half of the present figure, `wide` took 272 and all
stayed `ok`, but 60 `kestrel` switches degraded 28 of 239. Letting 12 bytes of spare uplink stand in for a
counter degraded 28 of 109 once greedy queries had filled four switches; at 60 bytes none. The price now
follows the switch's part of the traffic. Use is not linear:
a table that is a little too small is swept more often, which keeps more light keys, which fills it sooner.

An assessment on `wide` took 6.3 ms at the median and 62 ms at p99, most of them refusals with their offers,
with the machine overloaded. On 200 idle switches the median was 0.23 ms.

## Full links

This was measured before admission had a budget for the processor, which now binds long before the others.

`highwater lab study dense --workload dense,seed=1,switches=3 --headroom 1.25 --epochs 1`, three of the
eight switches: "/24s above 1%" at 0.1 and "over 2,000 destinations" at 0.5 are admitted and `ok`, in 670 kB.
At 0.05 it is refused, with an offer. The best epsilon is 0.5: the model puts 0.45 at 0.99 MB and 0.25
at 2.6 MB. Beside the two, 112 of the mix are admitted, not 250, and 5 of the 114 answers were degraded in
their first epoch, which breaks the promise. Later epochs were not run.

## A wrong answer

The oracle caught one under the fixed-threshold policy, in the product's own code. A measurement whose
credit does not grow was doubled at every sweep, until its slack wrapped around and was reported as none.
It now saturates. `highwater lab study policies --policy fixed --epochs 1` showed it, and
`SumCreditTest` guards it.

## Greedy queries overbooked a small fleet

The new model for [sums](light-keys.md) was fitted to the mix on 4,000 switches. The small `churn` scenario, on one switch, then had 81% of
its answers `ok`: admission took about 200 broad queries where half as many fit. I filled several fleets with such queries until they were
refused, and ran them at 1.9 times the traffic. Answers not `ok` in the worse of two epochs, one run each, in virtual time:

| sums' counters are costed | 1 switch | 16, after the mix | 100 | 500 | the mix admitted on `demo` |
| --- | --- | --- | --- | --- | --- |
| as fitted | 202 | 56 | | | 493 |
| twice as high for 4 switches, falling to once at 1,000 | 0 | 0 | 35 | | 496 |
| twice up to 100 switches, and mostly for broad queries | 0 | 0 | 0 | 92 | 496 |
| and a light switch gets no discount on broad queries | 0 | 0 | 0 | 0 | 449 |
| **and its discount only takes back the margin** | **0** | **0** | **0** | **0** | **496** |

I took the fleet's size for the cause, and it was only half of it. The other half was the discount for a light switch, which "can spill
freely": it cannot for a hundred unfiltered queries. Full `wide` admits as many as before, and was not overbooked by such queries. The
margin is blunt: the 25-switch `wide` of the fault campaign now admits about 240 of the mix, where 383 had been `ok` at that traffic.
A model of each switch's own keys, in place of these fitted parts, is the real mend.
