# K-57. A fast link degrades sums inside their envelopes

**Fixed.** A link that has fallen quiet keeps its shares `ok`. A fall just after an epoch's start can still degrade that epoch, as the contract allows, and the reason says so.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code. A model that tested the switch then showed it on real processes. The reason blamed a budget or missing switches, and neither was so. No answer was wrong.

With forced plans, [a link also degraded sums in its own first epoch](../dividing-packets-among-threads.md).

## Cause

A fast switch cannot count every packet for every share, so it begins an epoch sampling as if a twentieth of the last epoch's traffic were certain (`NetworkVolumeEstimate.presumeLastEpoch`). If less comes, the samples are too few.

## Fix

An epoch's first 4,096 records now wait in the flow cache. If they come at under a twentieth of the last epoch's pace, the switch presumes nothing, and has lost nothing (`PreAggregation.review`).
A plan with a sum on routing fields has no flow cache, and presumes as before.

A sum's summary now has its `Strain`: a fall, a shortage of counters or uplink, one of time, or traffic beyond the envelope. It uses the field that only distinct counts used, so stored reports read as before.
A reason names that cause alone. It also names the busiest switch's envelope, whose excess used to be blamed on a budget, and speaks of missing switches only if there are any.

## Test

`PresumedTrafficTest.aLinkThatFallsQuietIsAnsweredAsAsked` was marked as expected to fail, and passes unchanged. `anAnswerThatAFallDegradedNamesTheFall` now has the fall come 5,000 records into the epoch.
It fails without the fix, as does the reason in `ShortOfTimeTest`. `DegradedReasonsTest` has the other causes.

`LinkPlansTest` shows that no measurement gives way in a full link's first epoch, nor in the first of a batch of queries.

## Cost

One byte in the summary of a strained sum. A fast link puts 4,096 records an epoch through its flow cache.
