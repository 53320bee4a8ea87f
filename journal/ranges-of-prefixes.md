# Ranges of prefixes

## The problem

In an operator's trial a carpet bomb on a /18 was reported as a /16, one on a /23 as two incidents, and a rule for /20s dropped a whole /20 for a flood on one host.
`dst_ip/16..32` is to list the narrowest prefixes over the threshold, at every length, for at most three times the cost of one length.

**That cost is missed: a range takes 2.6 to 8 times the counters, and 59 times on a full link. Only large fleets' priced reports are within it.** The figures are below.

## Counting

A switch may lose up to d of each key. A /17 has 32,768 addresses, so that bound says nothing of it. Only the last option was built; the others' figures are by arithmetic.

| option | error of a prefix | cost |
| --- | --- | --- |
| a measurement for each length | as today | 17 measurements, and 97 for IPv6 to /128 |
| one for every second or fourth length | a length between adds up 2 or 8 keys, and their slack | 9 measurements at half the slack, or 5 at an eighth: 18 or 40 times a flood's counters |
| independent samples of the addresses, at a step q | grows with the root of its traffic, so q is about ε²T/2L | at ε = 0.1 and T = 1% of the traffic, 560,000 samples in all, however few the switches; and a new proof for repeated sampling |
| a trie at the switch, which moves light counts up | a slack for each pass over the table | keys with a length in the tables and on the wire |
| **ordered rounding at the longest length** | that of one key | below |

Systematic sampling in the order of addresses rounds every prefix's sum at once, so the existing bound holds unchanged, with sampled input, losses and windows. Only δ is divided among the lengths. With an independent coin for each address in its place, `PrefixRangesTest` finds wrong answers.

**Many roundings.** A full table needs a rounding, and each costs q²/4 however few counts it changes. At first each spent the whole budget. A simulation of keys that never repeat gave these peak counters, as multiples of what one rounding leaves:

| new keys, in the same unit | 10 | 30 | 100 | 1,000 |
| --- | ---: | ---: | ---: | ---: |
| spend it all, once that frees a third | 3.8 | 5.6 | 8.5 | 18.8 |
| the least step that frees a third | 3.8 | 5.6 | 8.5 | 18.7 |
| **halve the step while that frees three quarters as many** | 3.8 | 4.9 | 5.8 | 6.3 |

We had expected the second rule to give the third's gain. Waiting to free a fifth or a half was no better than a third. Admission's formula is fitted to the last row.

A radix sort in place of the JDK's made no measurable difference. Two million new keys took about 300 ns each on a loaded machine, against 130 at one length. A profile put a quarter of that in the rounding, and the rest in inserts and passes, which token buckets spare a fixed length.
So a range always samples records coarsely. For an absolute threshold on `backbone`, that alone cut the price in processor time from 113 to 36 ms, and raised the reports by a fifth.

## Merging and windows

Rows are hashed by their shortest prefix, so the sketch prunes whole trees and one reducer has all of a tree. Hashing whole keys would have sent every report to the assembler. A range from /0 is therefore merged by one thread.
A pane that kept every prefix above its floor would hold a heavy host 17 times. It moves light amounts up instead, and so has no more keys than a fixed length's can.

## Cost

Real meters, admission and merge in virtual time, on generated traffic with seed 5, one query at a time. Each cell is `/32`, then `/16..32`. The oracle found no wrong answer.

| fleet and query | priced counters | priced processor, ms | priced reports | reports sent |
| --- | --- | --- | --- | --- |
| `wide`, 4,000 switches, 0.1% within 10% | 4,979; 28,915 | 154; 674 | 4.1M; 7.7M | 2.3M; 1.2M |
| `sampled`, 1,000 routers at 1 in 4,096, 1% within 25% | 175; 460 | 4; 2 | 42k; 124k | 50k; 612k |
| `kestrel`, 120 switches, sources at 0.5% within 20% | 775; 6,236 | 129; 105 | 33k; 93k | 12k; 37k |
| `dense`, 2 full links, sources at 1% within 20% | 141; 8,350 | 59; 263 | 191; 4,940 | 141; 3,008 |
| `demo`, 16 switches, 1% within 10% | 786; 5,523 | 215; 1,110 | 6k; 39k | 2.1k; 10.8k |
| `backbone`, 12 switches, the same | 2,581; 15,015 | 238; 1,262 | 7k; 74k | 1.8k; 12.6k |
| `backbone`, sources at 20 MB within 20% | 882; 4,825 | 33; 36 | 2.8k; 10.8k | 0.5k; 2.8k |

A share of a large fleet may spend spare uplink on keeping its epsilon alone (`StandingAlone`), which is why a lone query can send more than its price.
`backbone` admitted 3 ranges at 1% within 10%, and all 12 that were tried at 2% within 20%. Filled until a refusal, `dense` took 5 and `kestrel` 13. All were `ok`, and the five needed 37,205 counters where 41,750 were reserved.
Twelve at 0.2% within 5%, admitted while `backbone` was idle, left nine `degraded` and none wrong.

What stands in the way: in a fleet of up to 100 each switch keeps the epsilon on its own traffic. A random step is then 0.25εT, where a fixed length drops 1.38εT. Ordered rounding is also within one step for certain, and declaring that would allow 0.69εT at the close.
It needs a slack on both sides in the bound, and would not help the counters, since certain errors add up over passes. It was not built.

## Alerts, incidents and routes

An even spread of four thresholds puts each quarter at the threshold, so its keys change in every epoch.

- **Incidents.** A prefix is one attack if each half is listed, is such an attack, or has one listed half near the threshold. In `IncidentTrackerTest`, with made-up answers that ramp and fade, 40 of 40 carpets from /17 to /26 are one incident with exactly their prefix, at each of 1.5, 4, 10 and 16 thresholds. Two small carpets in the two halves of one prefix can be taken for one.
  On real processes with GoBGP, one range rule gave two incidents, for a host at eight thresholds and for a /20 at four, and the host's route was its /32. That was a single run.
- **`--for`.** A key continues the run of its sibling or of a wider key, or a steady carpet might never fire. It does not continue a narrower one's, since a host's last, partial epoch is listed under a wider prefix.
- **Routes.** For the same reason at a flood's start, a range's rule waits an epoch longer than its window before it asks for routes. At first it waited two epochs whatever the window ([A-1301](bugs/A-1301-range-with-a-window-drops-a-prefix.md)). A key's wait begins with a listing of its own ([A-1306](bugs/A-1306-host-inside-a-listed-prefix.md)). A host that stays just under the threshold, beside other traffic, is rightly listed as a wider prefix, and only `mitigate`'s shortest length limits that route.
