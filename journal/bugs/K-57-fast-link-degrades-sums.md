# K-57. A fast link degrades sums inside their envelopes

**Open.** In the epoch in which a link of over a million packets a second falls to under a twentieth of its traffic, shares can be `degraded` inside their envelopes.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code. A model that tested the switch then showed it on real processes. The reason blamed a budget or missing switches, and neither was so. No answer was wrong.

With forced plans, [a link also degraded sums in its own first epoch](../dividing-packets-among-threads.md).

## Cause

A fast switch cannot count every packet for every share, so it begins an epoch sampling as if a twentieth of the last epoch's traffic were certain (`NetworkVolumeEstimate.presumeLastEpoch`). If less comes, the samples are too few.

## Fix

Only the reason is fixed: a share's now names such a fall among the possible causes. The coordinator cannot tell which it was. No fix of the fall has been tried.

## Test

`PresumedTrafficTest.aLinkThatFallsQuietIsAnsweredAsAsked` is marked as expected to fail. `anAnswerThatAFallDegradedNamesTheFall` holds the reason.

With the 318 queries that two full links of `dense` admit, a switch counted no measurement as degraded in its first epoch. The first epoch of a batch of queries was not tried.
