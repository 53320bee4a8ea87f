# K-3043. An offer on a full plan is refused an epoch later

**Open.** A model that tested the promises under faults saw one offer refused half a second after it was made, just after a third of the switches had paused.

## Cause

It needs no fault. In virtual time, the mix filled `demo` on 12 switches, and 21 of 113 offered thresholds were refused after the next epoch's sample.
On such a plan only the last of the reserve for cheap queries is free: about 25 counters, of which a query's own state takes most. The standing queries' price moves by several hundred counters with each sample, and that remainder by a few. No offer leaves a margin, and one without is made on purpose ([Q-16](Q-16-offer-is-refused.md)).

The first guess was that a switch which catches up after a pause is taken to need all its counters. A backlog at every switch for one epoch throttled nothing and moved nothing, under 100 and 300 queries.

## What a fix needs

| option, only reasoned | why it was not built |
| --- | --- |
| Withhold offers that have no margin | A full plan would offer nothing, though a query fits at that moment |
| Admit an offer as it was assessed | Every coordinator would have to know or verify it, and it admits what the newest sample refuses |
| Charge the reserve with what its queries were admitted at, and not with today's price | It is the likeliest. The reserve is by switch, and only each query's fullest switch is saved |

The range that was offered 75 times its threshold was not traced.

## Test

`OffersTest.anOfferedThresholdFitsAnEpochLater` is marked as expected to fail.
