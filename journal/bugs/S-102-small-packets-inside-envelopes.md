# S-102. A flood of small packets overloads a switch inside every envelope

**Open.** A flood of over 5 million small packets a second at one switch (half that without helper threads, and fewer if it matches many narrowly filtered queries, or many prefix lists are in use) can make sums of bytes `degraded` inside their envelopes. Their bounds stay true. Shares of the whole traffic now mostly escape.

## How it showed

Found by a model that tested the switch and had not written it. 48 queries stood on a link of 0.22 Gbps. A SYN flood of 0.19 Gbps made every first answer `no_data`, and left the switch 30 s behind.

## Cause

`CpuCost.add` reserved time for twice today's records. An envelope of bytes allows 70 times as many.

## Fix

Since [S-101](S-101-flood-takes-its-switch-out.md), the switch samples less and stays in every answer. In a rerun on shared cores, five of twelve epochs were `degraded`.

Pricing was built and taken out again. It charged each sum the table updates of an envelope full of 40-byte packets, as its counters are charged. One ordinary query then took 1.2 s of a switch's epoch.
`lab study capacity` with seed 1 refused 51 queries of the mix for the processor on `demo`, and 178 on `wide,switches=200`, where none had been. A switch with a million records an epoch took one share of 0.1%, and 2 of the mix's first 50 queries were refused in `StudiesTest`.

A second pricing was kept (`Flood`, `TableUpdates`). It differs in four ways:

- A share's updates grow with the logarithm of the packets, since its sampling threshold follows the traffic so far.
- A sum that would make over 2 million updates in a flood samples coarsely, which takes a third of the samples and a third more counters.
- A switch that is short of time samples by the network's traffic at once. In a small fleet it went by its own for 2 million records, which had never been priced.
- The flood has at most 2.5 million packets a second, or 5 million with three helpers. Reserving for 10 million had a switch with helpers admit fewer queries than one without.

An idle network's envelopes are limited by the same price.

At first the first query paid for reading the flood, and a list's first user for its labels. One ordinary query then took an operator's whole quota. The reading is now held from the start, and labels are priced for today's records, as before.
So a flood can still take more time than was reserved where many lists are in use, or where it matches many narrow filters at once ([Q-8](Q-8-other-shape-inside-the-envelope.md)).
Charging every filter for the whole flood left `wide` 435 queries with helpers and 398 without, and charging by the root of its part 468 and 410.
Checking only the sums of one filter together cost `wide` nothing, and cured 32 sums on one customer in virtual time. That is the next step, and has yet to be tried on real processes.

These are the queries of the mix that `wide,seed=1` admitted from one epoch's statistics, as the pricing was built. With no flood it admits 494.

| flood, million packets a second | threads | fine sampling | coarse where it saves |
| ---: | ---: | ---: | ---: |
| 1 | 1 | 487 | 491 |
| 2.5 | 1 | 398 | **489** |
| 10 | 1 | 236 | 263 |
| 10 | 4 | 320 | 481 |
| 5 | 4 | not run | **491** |

Sampling coarsely only from 3 or 4 million updates admitted 485 and 425.

Starting a share's threshold higher in a flood needs no code: `SampleThrottle` raises it early, and a steady flood's own threshold overtakes that, so no answer suffers.
It cannot be promised, since the flood may stop just afterwards. Nor is it enough: at 1% within 10%, even the final threshold passes 7 million packets, and this flood had 3 million.

## Why the rest cannot be fixed by admission

An envelope must cover today's bytes. On a full link those allow 312 million packets of 40 bytes a second, and a switch reads about 43 million, whatever it samples.
So a price without a limit would refuse every sum of bytes on any link of over 7 Gbps, at the default headroom. Between the two figures it is a trade against the 500 queries, as the table shows, and only a faster switch ([K-49](K-49-full-links-carry-fewer-queries.md)) moves either.

Confining a flood does not replace the reserve either. It sheds what is beyond its envelope, and these sums are inside theirs. One share of 1% within 10% samples every packet of a flood of up to 7 million, at any presumption.

## Test

In `InsideEnvelopeTest`, `aFloodOfSmallPacketsIsCountedInTimeAsAsked` and `anIdleNetworkPromisesNoMorePacketsThanASwitchHasTimeFor` fail without the fix. They run the real meter on a virtual thread that takes admission's prices.
The first replaces a marked test of the same flood, which asked admission about twice that flood and did not time the switch. The same flood in half a second, at 24 million packets a second, passes since [a flooded switch presumes half](../confining-a-flood.md).
For shares of the matching traffic it still fails, and `sharesOfMatchedBytesAreCountedInTimeThroughAFloodThatComesInHalfASecond` is marked so.

## Cost

| admitted of the mix | before | after |
| --- | ---: | ---: |
| `wide`, seeds 1, 774013 and 318447 | 494, 492, 492 | 489, 489, 489 |
| the same with four threads a switch | 494, 492, 492 | 491, 491, 491 |
| `lab study storm --workload wide,seed=1` | 496 | 494 |
| `kestrel`; two links of `dense` | 488; 318 | 488; 318 |
| `demo`; `wide,switches=200` | 370; 244 | 386; 256, since cheap queries replace expensive ones |

In that study's first storm epoch, 452 answers were `ok` and the last seal left after 978 ms. With this price off they were 465 and 811 ms, and at `d81c78c9` 478 and 429 ms. That step came mostly from a change to the flow cache, since corrected: at `3ccfd588` they were 463 and 440 ms. No sum was degraded inside its envelope.

Broad sums of bytes are the ones that suffer, and each takes more of its owner's quota. On three cores, the first case above now has 18 of its 48 queries admitted, and all their answers were `ok` in the flood. Sixteen switches of 0.3 Gbps took over 400 of "30% within 10%", and now take 136. That is [T-991](T-991-few-broad-shares-of-bytes-fit.md).
