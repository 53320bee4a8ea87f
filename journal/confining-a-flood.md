# Confining a flood to the queries that it matches

## The problem

A flood of 137 million forged packets a second, beside a full link's usual 12 million, degraded 209 of the 492 queries on `carrier`, and 109 of those were inside their envelopes.
Shedding waited for a shortage of time. By then the flood had filled three things that all queries share: the duplicate filter, the table of sums and the uplink.

## How it was measured

Every figure here is **in virtual time, with packets from memory**. One full link of `carrier` ran the real meter and tuner beside calm stand-ins for the other switches, so *degraded* is that switch's own verdict.
A SYN flood has forged sources and one victim. A UDP flood also has forged ports, and a /22 of victims. Each repeats its 17 million packets every 125 ms. The harness was a scratch program.
The first runs used a prototype of the gate, and the later ones the product's. The machine was a busy 32-core AMD EPYC VM, at a load of 30 to 70. Runs of one seed differ, since the meter's draws are not seeded.

## The rules, and what each was worth

Degraded queries are given for the first flooded epoch, which is the worst, with those inside their envelopes in brackets.

| rules | gate | seed | SYN | UDP |
| --- | --- | ---: | --- | --- |
| an allowance of samples, a quota of pairs and the presumption of a half, all from the first millisecond | prototype | 5101 | 35 (6), 29 (0) | 21 (1), 20 (0) |
| the same, but only once a million packets have shown the flood | prototype | 90417 | 170 (72) | 38 (11) |
| allowance and quota from 30,000 packets, and the presumption from a million | prototype | 90417 | 170 (70) | 20 (0) |
| all three from 30,000 packets | prototype | 90417 | 36 (2) | not run |
| and pairs in bands from the first | prototype | both | 29 (0), 30 (0), 88 (23) | 23 to 26 (0) |
| the same, with a flood of one second, eight times | product's | 90417 | 106 to 115 (36 to 45) | not run |
| and the sums held to their reserved uplink | product's | 90417 | 49 to 69 (0 in seven, and 2) | 22 (0) in a whole epoch |
| the same, in whole epochs | product's | 5101 | 66 (0) | 21 (0) |
| **and a sum that overruns both reservations by far gives way first** | product's | both | **29 (0), 29 (0)** | **24 (0)** |
| the same, with a flood of one second, three times | product's | 90417 | 30 to 39 (0) | not run |

- **A flood needs recognizing in under a millisecond.** A million packets are 7 ms of it. In that time forged keys overflowed the table, and early reports took 666 kB, which is half of the epoch's uplink.
  The million was meant to keep a short burst from making a slow switch presume. It is now asked only of a switch whose last epoch was slow.
- **A count's quota is its envelope.** The first version halved a count's probability once its new pairs passed the reservation. But a full filter lets repeats through as new, so that could strike an innocent count.
  New pairs now only say when to look at `PairCardinalityEstimator`. That reads low once a cut has fallen, so a count that is degraded already goes on halving.
- **Forged keys cost more bytes than were reserved,** about 7 a pair against 3.7. Packed in bands, nearly all of them are discarded unsent when the cut falls. That took the first epoch from 1,050 kB to under 800.
- **The sums' quota of uplink looked useless at first:** 78 (8) with it and 36 (2) without, in one run each behind the prototype. It was taken out. Eight runs each behind the product's gate showed the opposite, and it went back in.
  Why the two gates differ was not found then; [PF-951](bugs/PF-951-a-parcels-totals-came-too-soon.md) may be why. The prototype gave the meter a whole millisecond's totals ahead of its packets, which may have been a head start for the token buckets.
- **One sum took most of that quota.** It was a low threshold by source, which reported 250 kB early, against a reservation of 489 bytes. The table stayed full, and every sum that was leaving its envelope paid for it.
  Such a sum now gives way first, after 40 kB. It may then still be inside its envelope, if the flood stops within a quarter of a second. That was not tested.

With the last rules, 463 to 468 of the 492 queries were not degraded, against a target of 455. Counting took 1.7 to 2.1 cores, except in seed 90417's SYN flood. There the gate passed 94% of the packets, for [a reason that was found later](bugs/PF-955-one-count-opens-the-gate-to-a-flood.md), and counting took 12.

The flooded link was then merged as the only contributor, and the oracle checked all 492 answers against exact counts. None was wrong, in seed 5101's SYN flood or seed 90417's UDP flood.
Six links of `dense` were merged whole in a SYN flood, before the sums had their quota: 350 of 361 answers were `ok`, and the others were beyond their envelopes. That run's exact count ran out of memory.

## What counts as a flood

| definition | why not, or why |
| --- | --- |
| over 30 million packets a second | It misses a flood on a slower link. |
| any sharp rise | A link that rises from idle would be flooded, and would presume more than the promise allows. |
| any fast run of small packets | Ordinary traffic of small packets would always be flooded. |
| **small packets, at over a million a second and three times the last calm epoch's pace** | It needs no knowledge of the link. |

If such traffic stays for good, so does the flood. The total that is presumed is therefore the lower of the last calm epoch's and of every later one's, so that a slow decline degrades nothing.
Shares of the matching traffic presume no more than before. A customer's traffic can halve from one epoch to the next, and the flood would then have degraded a query that it does not match.

## What was not done

- **Counting the victim apart** was not tried. Leaving out one destination costs any source's count of destinations at most 1. In the first row's SYN flood, 9 of the 29 degraded queries were such counts.
  It needs the gate to test for the victim, and a new term in the summaries and the bound.
- **The reserve for small packets could not be deleted.** Confinement sheds only what is beyond its envelope, and a sum of bytes can be inside its envelope with 25 times the packets. See [S-102](bugs/S-102-small-packets-inside-envelopes.md).
- No flood was run against the clock, and `carrier`'s other 3,999 switches were not merged.

## Cost

With [the start's price](pricing-the-start.md), the switch's code gained about 425 lines and lost 68, and admission's gained 143 and lost 58.

## The rules and what each protects, at `ef18d310`

A switch is flooded once 30,000 packets with a mean of under 256 bytes have come at over a million a second, and at three times its earlier pace (`FloodDetector`). Until the epoch ends, these rules confine the flood to the queries that it matches.

| rule | what it protects |
| --- | --- |
| Measurements beyond their envelopes share 8 million samples a second, at once | the processor |
| A distinct count beyond its envelope halves its probability for each further 128th of its reserved reports | the duplicate filter and the uplink, which all counts share |
| Sums report early only what they have reserved together, before those that are leaving their envelopes give way. One of those that has overrun its reservation by 40 kB goes first | the uplink |
| Pairs wait in bands, so that a lower cut discards them unsent | the uplink |
| Shares of the whole traffic presume half of the last total before the flood. A switch that was slow first waits for a million packets | the processor, the counters and the uplink at each epoch's start |
