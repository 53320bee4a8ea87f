# What admission reserves, and how much of the mix fits

**Outcome.** Admission reserves, switch by switch, for the most expensive traffic inside a query's envelope, and keeps a reserve for cheap queries in a storm. Over three rounds of work, the queries admitted on `wide` rose from 175 of 500 to about 490, and `kestrel` took 494.
Nearly every wrong estimate was found by printing modelled and real bytes side by side. **The target of 500 was missed in these rounds,** and sums are still costed by a fitted formula.

[Later work](admission-in-a-storm.md) replaced the cap on distinct counts and the reserve that are described here.

The parts, in the order of the work:

1. [How much of the standard mix fits, and whether admission knows](#how-much-of-the-standard-mix-fits-and-whether-admission-knows)
2. [Can the whole mix fit at twice the traffic?](#can-the-whole-mix-fit-at-twice-the-traffic)
3. [What a query reserves, and what its envelope promises](#what-a-query-reserves-and-what-its-envelope-promises)

## How much of the standard mix fits, and whether admission knows

All figures are from `highwater lab study` in virtual time, seed 1, one run each, `--epochs 1`, on a
32-core AMD EPYC VM shared with other work. Bytes are reports alone. The oracle was off unless said.

### The problem

The first run of the whole mix on `wide` gave about 400 `ok` answers of 500. A busy switch there has a
million records and 200,000 pairs an epoch. Counting its keys exactly showed why:

- The 420 sums needed about 77,000 counters, though far fewer keys were above their local thresholds. I had
  expected a Misra-Gries table to hold the heavy keys and a little tail. Swept all the time, it holds the
  keys of 1/threshold draws, and most of those are light.
- The 80 distinct counts wanted about 1.7 MB of a 1.06 MB uplink (estimated from part of them), and 26,000
  counters of duplicate filter.

### What was changed

| change | result |
| --- | --- |
| More of the error to local thresholds (67% and 90% of it in eviction passes, from 55% and 75%), budget transfer, and reporting early the measurements slowest to refill, not the largest | sums alone on `wide`: from 388 `ok` of 420 to 420, and the busiest uplink from 972 kB to 112 kB |
| Degrading the few largest distinct counts, with [tighter pairs](distinct-counts.md) | distinct counts alone on `wide`: from 28 `ok` of 80 to 72 |
| A sample of flows and a count of pairs in the statistics message | without it, 60 million packets pass for 60 million pairs (reasoned) |
| Sizing the duplicate filter before it overflows, and leaving new sums their counters | first epoch of 60 `kestrel` switches: from 10 degraded to none |

Tried and dropped: sorting pairs and packing them bit by bit took 6.5 bytes a report, and was not kept
beside the byte-wise grouping, against which it was not compared directly. A keyless filter in front of the
table, and dropping each key's first sampled pair against a declared slack, were only reasoned about. The
second looks worth about half of the pairs' bytes where few switches are busy, and is the next thing to try.

### One busy switch was overbooked

Fault tests on `wide,seed=101,switches=25,load=0.25` had degraded distinct counts in most epochs. In the
simulator its busy switch used 897 kB where 819 were reserved, twofold headroom included. I suspected the
exact duplicate filter. Printing modelled and real bytes for each measurement showed that it was a small part:

| cause | evidence | change |
| --- | --- | --- |
| The flow sample undercounts a busy switch's pairs | 34,000 to 41,000 for 50,000 | scale by the switch's own count |
| Packing was fitted to one large measurement, but many share a batch | 5.9 bytes a pair modelled, 7.0 to 7.6 real | the saving depends on the measurement's pairs |
| The compact filter was crowded, or grew in a first epoch, and so forgot | on `demo,load=2.5`, 76,000 reports in the first epoch and 54,000 in the next | size it from last epoch's pairs, and before the exact filter |
| When budget transfer began in mid-epoch, a lender lost error budget that it had spent, and could not evict | 515 kB of early reports from a switch of 88,000 records | it lends on later traffic only; none early |

"Over 2,000 destinations" there is now modelled at 122 kB and uses 113; it was 80 and 121 to 151.

Three things went wrong on the way. With true costs, distinct counts filled their 90% of the uplink and `demo`
fell from 472 admitted to 330, so their part now starts at 70%. I then blamed lenders for being too large.
Halving the size up to which a switch lends degraded 19 answers on `demo`, and cut 200 `wide` switches from
193 admitted to 156. Transferring less and less with size gave 172, and left 5 degraded on `demo,load=2.5`. Both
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
Its clients began 0.3 s after the first epoch of traffic closed, before any statistics message. Admission took the
network for idle, and gave that query an envelope of 177 pairs at a switch that has 50,000. On the same
traffic and real processes, with no faults and the clients started 14 s after `lab up`
(`lab chaos --cluster`), all 2,016 answers of 10 epochs were `ok`. Admission could wait for the first
statistics message when it knows that traffic flows; that is not built.

### Where it stands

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

### Full links

This was measured before admission had a budget for the processor, which now binds long before the others.

`highwater lab study dense --workload dense,seed=1,switches=3 --headroom 1.25 --epochs 1`, three of the
eight switches: "/24s above 1%" at 0.1 and "over 2,000 destinations" at 0.5 are admitted and `ok`, in 670 kB.
At 0.05 it is refused, with an offer. The best epsilon is 0.5: the model puts 0.45 at 0.99 MB and 0.25
at 2.6 MB. Beside the two, 112 of the mix are admitted, not 250, and 5 of the 114 answers were degraded in
their first epoch, which breaks the promise. Later epochs were not run.

### A wrong answer

The oracle caught one under the fixed-threshold policy, in the product's own code. A measurement whose
error budget does not grow was doubled at every eviction pass, until its slack wrapped around and was reported as none.
It now saturates. `highwater lab study policies --policy fixed --epochs 1` showed it, and
`SumCreditTest` guards it.

### Greedy queries overbooked a small fleet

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
A model of each switch's own keys, in place of these fitted parts, is the real fix.

## Can the whole mix fit at twice the traffic?

No. This is how we know, and what was gained on the way.

All figures are in virtual time, one run each, on a 32-core AMD EPYC VM shared with other work. Admission always saw three epochs' statistics messages of all
4,000 switches. Single switches' figures come from scratch harnesses that are not in the repository; for `kestrel` they ran 200 switches, each standing for
20, beside the fullest ones. `highwater lab study envelope --workload W` runs the whole thing.

### The problem

`wide` admitted 470 to 479 of the mix. `kestrel` admitted 499, but the one that it refused was "over 2,000 destinations", the query that the
system is best known for. I expected loose estimates, and so first counted what the busiest switch really sends at twice its traffic.

| all 500, seed 1 | pairs sampled | sent once each | with the old filter's resends | with the new | sums | there is |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `wide` | 255,000 | 1,118 kB | 1,660 kB | 1,340 kB | 120 kB | 1,060 kB |
| `kestrel` | 213,000 | 873 kB | 1,190 kB | 980 kB | 190 kB | 1,060 kB |

The columns with resends are by arithmetic on the next table, for 16,000 counters of filter. So a perfect model would refuse some on both. The uplink has little
more to give: the pacer passes 1,141 kB an epoch, and TLS, TCP, progress and the statistics message take about 75 of them (by arithmetic).

### A full filter should stop

The duplicate filter gets about half of the counters that it needs. When full it wiped its blocks in turn. But the pairs that come first are mostly those with many
records, and those that come late have little time to come again. Reports sent, as a multiple of the different pairs, for `wide`'s busy switch with 45% (and 65%) of its filter:

| when full | the lab's traffic | its records shuffled | each pair lives 1 s | each lives 0.1 s |
| --- | ---: | ---: | ---: | ---: |
| wipe in turn, as before | 1.49 (1.25) | 1.51 (1.28) | 1.11 (1.07) | 1.00 (1.00) |
| take no more | 1.18 (1.06) | 1.31 (1.12) | 2.50 (1.80) | 2.85 (2.14) |
| send latecomers to a quarter of the blocks | 1.36 (1.17) | 1.46 (1.24) | 1.30 (1.12) | 1.02 (1.01) |
| to a sixteenth | 1.25 (1.10) | 1.38 (1.17) | 1.68 (1.33) | 1.17 (1.06) |
| **try both, and follow the better** | **1.20 (1.07)** | **1.33 (1.13)** | **1.13 (1.10)** | **1.01 (1.02)** |

Stopping alone would have won on the lab's traffic and failed on brief flows. So a sixteenth of the blocks go on being wiped, and the rest join them once they have let more through.
The chance of holding back a new pair is tracked as before, so the bound is untouched. My first version could loop for ever when a small filter filled, which the
proof's reviewer found. The lab's traffic flatters this, since its busy flows have a record early in
the epoch. Admission books the lab's figure, and learns of any other from the statistics message.

A counter is then worth less to the filter, and sums that lack one pay about three times as much. With 30% of the pool for the filter, eight busy `wide` switches sent 754 kB of pairs and 255 of sums on average,
and some were degraded. With **26%** it was 791 and 193, and with 23% 825 and 169, with none degraded. On `kestrel`, 23% degraded pairs at half of the fullest switches.
A busy switch's statistics message no longer grows past 256 rows, which frees 640 counters just when they are short.

### The estimates

| what was wrong | "over 2,000 destinations" on `kestrel` is put at |
| --- | ---: |
| before | 954 kB |
| resends; the highest of many sketched counts is mostly error; keys' repeats from 16 switches and not one | 868 kB |
| key bits were a fitted formula (38 bits a pair, for a real 31.5): now the real packer is run on sampled flows | 791 kB |
| but the traffic snapshot had cut those to 150 rows a switch, where a pack's header counts | **752 kB** |

It really sends 563 kB before resends, at 89% of its envelope. On `wide` the old formula had been right by luck.

`SumCost` also had a cliff. One switch, just past the point where sampling gives way to the count-min filter, was put at 45,000 counters where its neighbours had 38,000, and it used no more than they.
The model now changes over where the two break even.

Tried and dropped: counting a filter's hits as clustered only beyond two standard errors of chance. It admitted one more on `wide`, and put more envelopes below twice the true traffic.

### Who is refused

Queries come one at a time, so the ration (now `admit.Portion`) decides the count. Admitted on `wide` (seeds 1 to 3) and `kestrel` (seed 1; and at a headroom of 2.06, as a stand-in for an unlucky seed):

| a distinct count on a half-full uplink may take | `wide` | `kestrel` |
| --- | --- | --- |
| a third of what is left, with an earlier model | 474 (seed 1), against 481 for a tenth | |
| a fifth | 481 (seed 1) | 453 |
| a tenth | 482, 483, 483 | 488; 444 |
| the part that is free of the whole | 477, 475, 478 | 475 |
| a tenth, and distinct counts stop at 81% and not 87% | 479, 479 | 487; 481 |
| **a tenth of what the sums will leave** | **482, 483, 483** | **484; 478** |

I had meant to remove the ration, since it refuses some counts that fit. But each kilobyte that it lets through on `kestrel` refuses two sums at the end.

### Where it stands

| workload | admitted before | now | booked, kB | sent at twice the traffic, kB | not `ok` there, in three epochs |
| --- | ---: | ---: | ---: | ---: | --- |
| `wide,seed=2`, all 4,000 | 479 | 483 | 970 | 953 to 989 | none |
| `kestrel,seed=2`, the 8 fullest | 308 | 487 | 1,046 | 864 to 1,051; in another run two of them 1,120 | nothing degraded; answers were not made |
| `wide,seed=101,switches=25,load=0.25` | 238 | 335 | 896 | 915 to 1,002 | none |
| `wide,seed=3,switches=200` | 304 | 346 | 895 | 928 to 968 | one, twice, at 1.1 times its epsilon; its envelope was not recounted |
| `demo,seed=1` | 493 | 495 | 860 | 726 to 860 | none |

**The target of 500 is missed on both, and `kestrel,seed=1` fell from 499 to 484.** The 499 rested on a refusal that was wrong: that query fits, and it takes the room of a dozen others. Where the old
model did admit it, on seed 2, it locked out 192.
At a headroom of 1.2 the two admit 498 and 499, and at 1.5, 494 and 495. Fleets of 1, 16, 20 and 500 switches that were filled with greedy sums stayed `ok` at 1.9 times the traffic.

### One switch's bad epoch

On [4,000 real switches](runs/kestrel.md), churn then lost 63 of 120 arrivals. What a switch sent beyond the model was booked at once, and doubled. Among 4,000 some switch
always has a bad epoch, and one full switch refuses everything. An excess is now booked only once it has lasted two epochs. **That has a unit test, and was not run on `kestrel`.**

### Only reasoned about

| idea | why not |
| --- | --- |
| coupons of two bits fewer | about 3% after the higher probability, and far more expensive for an epsilon of 0.1 |
| a narrower union in the bound | 1% from its margin and 2% from weighing the two tails |
| withhold each key's first pair | 25% more pairs must be sampled and remembered, and their resends take back the gain |
| one filter entry for counts that share a pair | 3% of the bytes |
| lend on `kestrel` as on `wide` | about 12%, for more reports at the mergers, which set the wait |
| thin keys that the network knows to be far above the threshold | perhaps a quarter on `kestrel`, which would be enough there. It needs a cut for each key in the bound, and helps in no first epoch |
| cost sums from each switch's own sample | a few hundred rows must stand for ten thousand draws. With pairs fixed, the fitted model is within a tenth of real use on `wide` and `kestrel` |

### Envelopes on an idle network

The nth query used to reserve 512 / ((n + 512)(n + 513)) of a switch, so even the first got a five-hundredth. It now gets one part in 9n. At one switch of `demo`:

| place in the mix | before | now |
| --- | ---: | ---: |
| 1: "/24s above 1%" | 1,140 bytes | 62.5 GB, a full link |
| 2: "over 2,000 destinations" | 186 pairs | 5,330 |
| 4: an absolute sum | 14 MB | 208 MB |
| 497: a distinct count | 14 pairs | 6 |

From about the 70th on they are smaller than before. All 500 were `ok` in three epochs either way. No rule can give 500 queries useful envelopes for the worst traffic without refusing
some, which the contract forbids on an idle network.

## What a query reserves, and what its envelope promises

**Result.** A sum now reserves for the most expensive traffic inside its envelope. Cheap queries are admitted throughout a storm. Envelopes are upper estimates, and grow with
the exact traffic. **The target of 500 admitted is missed:** `wide` takes 487 to 492 and `kestrel` 494. On `wide` the whole mix does not fit at twice the traffic, whatever admission says.

Figures are from a 32-core AMD EPYC VM. Those in virtual time ran on 3 of its cores, beside other work, once for each seed. Figures of single switches, and the storm at 4,000 switches, are from scratch
harnesses around the classes of `highwater lab study capacity`, and are not in the repository.

### Less traffic can cost more

Eight switches had 60,000 one-packet pairs an epoch each, and "packets by pair over 74" used 63,000 counters where 18,000 were reserved. A local threshold falls with the switch's traffic. At the
envelope it was two packets, and swept most keys. At half of that it was under one packet, and swept none. `ReservationIT` shows it on real processes.

| option | result |
| --- | --- |
| Deal the error by the expected traffic, not by the envelope | Only reasoned about. A wrong forecast would then degrade an answer inside its envelope |
| Reserve for the worst local threshold, with every record a key of its own | `wide` fell from 483 admitted to 428, since the service queries' counters rose from 20,000 to 34,000 |
| **The same, with the filter's own flows for each record** | 484. The flow sample and the record sample together show whether a filter picks one-packet flows |

I missed two cases at first, and found them by reading. Records can outweigh the local threshold at the envelope itself. And admission lowered a reservation by what a switch did
not use, which took back up to 40% of this one. Only distinct counts get that discount now. Each case has a test.

### Room during a storm

On `kestrel` a storm took the standing queries from 455 to 307, because each held twice *today's* traffic. But traffic beyond an envelope was never promised anything. So there are now
[two accounts](../docs/admission.md#the-reserve-for-cheap-queries), and cheap queries are assessed against the promises alone. I had first planned a reserve that opens only in a storm. That needs a definition of a storm, and
a record of who drew on the reserve.

**It worked on 60 switches, and failed completely on 4,000.** The busy switches of a storm are new ones, whose samples were sized in their last, quiet epoch. Four sampled flows pack badly, so every distinct count looked
about 40% more expensive, and the promises alone passed the limit. Packing is now judged by well-sampled switches, and a query beyond its envelope is promised no more than it reserved at admission.

| after ten minutes of churn, 150 arrivals in a storm | standing before | arrivals refused | standing after |
| --- | ---: | ---: | ---: |
| `wide`, first version | 491 | 142 | 350 |
| `wide`, fixed; cheap is 1% of a budget | 491 | 31 | 462 |
| **`wide`; cheap is 2%** | 492 | 12 | 481 |
| `kestrel,seed=90417`, first version | 494 | 142 | 353 |
| `kestrel`, fixed; cheap is 1% | 494 | 15 | 481 |
| **`kestrel`; cheap is 2%** | 494 | 5 | 491 |

These assess against the statistics messages of the storm's first epoch, with no query running, so switches' real use is not fed back. Letting cheap distinct counts ignore the limit on all
distinct counts was also tried. It was dropped, since they then take the room of the sums in calm traffic.

### Envelopes

With two epochs' statistics messages of `wide`, 159 of 500 envelopes were below the next epoch's traffic, nearly all at the busiest switch, and by up to 100 times. The cause is the heavy tail of flows' sizes: one flow that no sample
has can be 80% of a customer's traffic. No confidence interval on a switch's own few rows covers that.

| upper estimate of a sum | too low on `wide`, of 500 | sums too low on 60 switches, of 420 |
| --- | ---: | ---: |
| none | 159 | 64 |
| 13 standard errors, by the number of matching rows | 9 | 28 |
| **10 standard errors, with each row weighted by the records that it stands for; at least 60%** | 2 of the 488 admitted | 0.7 to 1.5% of all envelopes, by the oracle |

The price is a loose limit for the busiest switch: on `wide` a filtered sum's median use of it is 5 to 9%. Switches had read the traffic's usual shape from the two limits, so the envelope now carries that separately.
A sum's cost hardly depends on where its traffic enters, which is why the loose limit is affordable.

Raising takes the exact traffic from the answers, which every coordinator has. Raising whatever fits would let one storm take the free room for good, so grown traffic may fill a budget only to 75% (reasoned, not compared).

### How many fit

| at twice the traffic, seed 1, the busiest switches that ran | reserved, kB | sent, kB | result |
| --- | ---: | ---: | --- |
| `wide`, the 492 admitted | 974 to 1,000 | 935 to 1,004 | nothing degraded |
| `wide`, all 500 by force | 1,268 to 1,294 | 1,096 to 1,248 | 475 `ok` |
| `kestrel`, 494, one switch in 50 | 877 to 897 | 832 to 892 | nothing degraded |
| `kestrel`, all 500 by force, one in 50 | 1,071 to 1,100; 1,201 at the fullest of all | 952 to 1,092 | nothing degraded; the very busiest did not run |

There are 1,060 kB. So the model is right on `wide`, and only cheaper distinct counts can admit more there. `kestrel` is about a tenth short. Three changes took it from 481 to 494:

- The close was charged for all of a switch's sums, though a large fleet reports most in advance. It is now charged three quarters of those. The most that was left at a close was 82% of the old figure.
- A missing counter was priced at 40 bytes of uplink. With up to 11,000 too few on `kestrel`, it cost 0 to 35, and about 16 at the busiest switch. It is now 20.
- A distinct count on a half-full uplink could take a tenth of what was left. Admitted at first, after five minutes of churn and after ten:

| it may take | `wide`, seed 1 | `wide`, seed 2 | `kestrel` |
| --- | --- | --- | --- |
| 10% of what is left | 488, 480, 485 | | |
| 15% | 489, 481, 488 | 487, 480, 488 | 494, 489, 493 |
| 30% | 483, 476, 491 | | |
| **the geometric mean of that and 0.4% of the uplink** | 492, 485, 491 | 488, 480, 490 | 494, 490, 493 |
| the same with 0.7% | 490, 484, 493 | 481, 475, 492 | 491, 487, 494 |

On real processes, with all 32 cores, `highwater lab bench` admitted 487, 492, 487 and 487 on four new seeds. Every answer was `ok`, and none was wrong. The first run had 120 epochs, and the others 18, in which 484 to 490 stood. All four count as `FAILED`, since not all 500 were admitted.
They ran before the fixes of the storm's first epoch and of the two missed cases.

### Reserved against used on `backbone`

`highwater lab study capacity --workload backbone,seed=S --epochs 1`, checked by the oracle.

| seed | admitted; after churn | fullest switch at twice the traffic: counters reserved, needed | its uplink, kB: reserved, used | the highest of any switch's use over its own reservation, counters and uplink: as admitted | at twice the traffic |
| --- | --- | --- | --- | --- | --- |
| 1 | 135; 237 | 54,471, 47,061 | 508, 381 | 0.84, 0.72 | 1.29, 1.07 |
| 2 | 175; 270 | 59,807, 62,382 | 527, 480 | 1.00, 0.73 | 1.13, 1.03 |
| 3 | 171; 286 | 58,663, 60,307 | 548, 531 | 1.00, 0.78 | 1.14, 0.97 |

Counters needed include about 5,300 for the statistics message and waiting pairs, which are outside every reservation. At twice the traffic, 11 to 53 queries were outside their envelope. No answer was degraded inside
its envelope in any phase, and 1 envelope in 2,443 was too low. Few queries fit, since the early distinct counts take half of the busiest switch's counters.

On links where most sources have one destination, distinct counts sent up to 1.09 times their reservation, against 0.7 on the others, because they were costed by the busiest switch's keys. Such a switch's own flows now go through the
real packer, which gave at most 0.95.

**Not done.** Sums are still costed by a fitted formula. Running the real counting code needs some ten thousand records of a switch, and a statistics message has a few hundred. A light switch
reserves fewer counters than it could use, on purpose, since it can report early. So "no switch uses more than it reserved" holds for the fullest switch, and not for each.
