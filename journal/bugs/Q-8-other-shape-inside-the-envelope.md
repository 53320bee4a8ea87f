# Q-8. Traffic of another shape, or at another switch, is degraded inside its envelope

**Open.** Answers can be `degraded` inside their envelopes if many queries' traffic moves to one switch, or takes a shape that costs more than was reserved: thousands of keys that are each just heavy enough to be reported,
a flood that matches many narrow filters or reaches most of a large fleet, keys that turn to IPv6, or a burst late in the epoch. A query that such traffic does not match can suffer too, and so can one of many that were admitted on an idle network. Their stated bounds still hold.

## How it showed

Found by an independent review of admission, the client and the command line, at `71beb445`.

Forty-seven queries were admitted while each switch had 200 sources. The same packets then came from forged sources, and all 47 were `degraded` at half of their envelopes.

## Cause

`SumCost` limited the cost to the keys that today's sample suggests, and charges it only where the traffic is today. The envelope promises any keys, at any switch.

## Fix

**A flood of forged keys is fixed.** A sum reserves at least what its envelope takes if every packet has a key of its own and may be as small as 40 bytes ([how](../../docs/admission.md#what-a-query-would-cost)).
The constants were fitted to 21 floods at two switches that admission had filled, of 40 to 1,000 bytes a packet and at up to 95% of the envelopes. None of those now degrades an answer, so they are no independent test.

Two changes at the switch make a flood cheaper. Sums that would not fit the close are reported before it, where they used to be degraded beside an idle uplink. And a sum that could evict nothing is
reported early without rounding, which had used up the error budget that its count-min filter needed.
The first form of the former let an overrun take the uplink of its neighbours, which `OverrunIT` found. It now keeps off their reservations, and early reports count towards an overrun.

Reserving more was tried, and the service would then not carry its 500 queries:

| reserved, where the traffic is today | admitted on `wide`, seed 1 | on `kestrel` |
| --- | ---: | ---: |
| today's keys, as before | 495 | 497 |
| **forged keys, by the root of the filter's part of the records, unless the switch evicts by sampling** | 495 | 487 |
| the same, at every switch | 495 | 434 |
| forged keys, in full for every filter | 390 | not run |
| the worst shape, by the filter's part of the records | 372 | not run |
| the worst shape in full: the traffic over the local threshold | 209 | not run |

Reserving every envelope at every switch would cost more than the last row, and was not tried.

**Five random floods degraded an answer inside its envelope,** of about 1,950 epochs ([the search](../runs/search-of-the-switch.md)). Their causes were traced, and remain.

- In two, a late burst of pairs, mostly inside their counts' envelopes, took the room after the close. Sums that were over their reservations were then degraded, one though the burst did not match it.
  The uplink is reserved for a whole epoch, and an envelope says nothing of when its traffic comes. Even a lone sum can be degraded by a late burst.
- In one, a count with a key of one byte was charged 13 bytes a pair, the mean of the packs that it shared with IPv6 keys. So it seemed to have overrun its reservation, and was thinned first.
  Limiting the charge to what its own pairs would take unpacked mended that case, but not the marked test, since reservations are for packed pairs. It was not kept. `PairPackWriter` should count each measurement's bits.
- In one, 800,000 IPv6 packets left no uplink, and the last resort thinned counts that were within their reservations.
- In one, 120 queries had been admitted on an idle network, and 400,000 IPv6 packets came in the last 25 ms.

## Test

In `InsideEnvelopeTest`, `theSamePacketsFromForgedSourcesAreAnsweredAsAsked` and `aFloodOfLongKeysIsReportedBeforeTheClose` fail without the fix and pass with it. `aBotnetOfTheMostExpensiveSizeIsAnsweredAsAsked` and
`customersThatAllMoveToOneSwitchAreAnsweredAsAsked` show what remains, and are marked as expected to fail. So are `aLateBurstOfLongKeysIsAnsweredAsAsked` and `aSteadyCountIsAnsweredAsAskedWhenOthersKeysTurnToIpv6`.
On real processes, the first case now has 2 queries admitted where it had 47, and both were `ok` in the flood.

## Cost

Small fleets admit fewer sums with tight shares or low thresholds. Of the standard mix, in virtual time, `demo` admits 360 where it admitted 449, `backbone` 146 for 159, and `kestrel` 487 for 497. `wide` (495) and `dense` (150) admit as many as before.
Under small traces, a lone sum can be refused if its threshold is under about a three-thousandth of the traffic, and one near that can reserve half a switch ([the figures](../runs/review-of-envelopes-and-limits.md)).
Of 400 random queries on four light switches, many with very low thresholds, 170 were admitted together where `71beb445` admits 283. [That reservation is needed](../runs/review-of-the-switch-and-refusals.md):
without it, 137 answers of 2,420 were `degraded` by floods inside their envelopes, and with it 3 of 2,244.

## A count is charged its own bytes

`PairPackWriter` now puts each key's bits down to the measurements that report it, so a count no longer pays for others' long keys. `aSteadyCountIsAnsweredAsAskedWhenOthersKeysTurnToIpv6` passes unchanged.
One case became slightly worse, by reasoning: a sudden surge inside the envelopes is [packed in bands](../pair-bands.md), which take about a sixth more bytes, and in a fleet of over 100 may leave a quarter of the uplink unused.

## With token buckets

`aLateBurstOfLongKeysIsAnsweredAsAsked` passes: [the buckets](../token-buckets.md) absorb that burst. A late burst of packets that each outweigh the slack can still exceed the close's 225 kB. Two attempts at a failing test of that passed, so it has none.
Before it degrades a query inside its envelope, a switch now also reports early in the room that was kept for the close. The botnet and the move to one switch remain.

## Held reservations

A standing query was held at its reservation until its price had risen fourfold, so later queries could be given room that it needed. The tolerance now follows its sample: 13% with 8,192 matching rows, and fourfold only with 16 or fewer.
`OverbookingTest.aPriceThatHasReallyDoubledIsHeld` shows it. The botnet and the move to one switch remain.
