# K-12. Other ways in which answers are degraded inside their envelope

**Open.** A router that begins to sample, a loss of more samples than admission allowed for, or a fleet that grows, can degrade answers inside their envelopes. The stated bounds still hold.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

Small packets to random addresses added 13% to one switch's bytes, and a sum was `degraded` with an epsilon of 9.2. In two runs with 4,000 switches, 14 of 23,665 answers and 9 of 28,037 were degraded inside their envelopes.

## Cause

An envelope limits bytes, and counters are spent on keys. Queries are not assessed again when a router begins to sample or the fleet grows.

The answers that the reports of those runs list are from a storm's first epoch. In the second run they were services with absolute thresholds, at 82 to 88% of their envelopes. `lab study storm --workload wide,seed=1 --one-in 3` showed two of the same kind, with no fault at all.
That storm makes other switches busy, so they are short of counters within a second, before any query has used its envelope up. They then degraded whatever had overrun its reservation most. That was the absolute thresholds, partly because
a surge has them counted more finely than their envelopes need. All the busy switches chose the same ones, and their errors added up. The real runs were not repeated, so that they had this cause is inferred.

## Fix

**The flood of small packets is fixed,** with [Q-8](Q-8-other-shape-inside-the-envelope.md): admission reserves for it, or refuses the query.

**The storm's first epoch is fixed as far as it was reproduced.** Before a switch degrades a sum that is inside its envelope, absolute thresholds give up the accuracy that nothing was reserved for. Then the sums give way whose pace will take them out of their envelopes,
down to 2% of the budget. Such a switch still has more traffic than was reserved there, which is Q-8. Granting error budget only as an advance on later traffic was also tried, and degraded more answers, probably because count-min filters clog when their budget stops growing.

**A query and a change of a list can no longer take the same room.** The change now carries a claim through the log, as a query does, and is assessed again if a query that uses the list got in first, or others that took its room.
A query is assessed again if its own list has changed meanwhile, or any list in a way that needed room. A change that adds next to nothing loses no race to other queries, and costs them none.

**Many queries at once on a nearly full switch no longer shows.** It was seen in `lab study dense --workload dense,seed=1,switches=3 --headroom 1.25 --epochs 1`, with 6 of 122 answers degraded in their first epoch.
That study now has 119 of 119 `ok`, and none degraded with seeds 2 and 3 either. So were all 494 in the first epoch of `lab study capacity --workload wide,seed=8103`, with 99% of a switch's counters reserved. Which earlier change cured it was not traced.

Nothing was tried for the rest. A sampling router leaves too few samples for a query that was admitted on every packet, so its switch would have to be `missing`. The same goes for one that loses more samples than [was allowed for](../../docs/admission.md#sampled-input). A growing fleet needs its distinct counts to be reserved without the reports that small fleets withhold.

**A router that begins to sample cannot be answered as asked.** Take a threshold of 1,000 packets within 10%, and a rate of 1 in 1,000. A source with 850 packets must be left out, and one with 1,150 must be listed.
They have no sample at all with the chances 0.43 and 0.32, and the switch then sees the same. So no answer that counts that switch is right with a chance of 1 − δ in both.
`aRouterThatBeginsToSampleIsAnsweredTrulyOfBothHistoriesThatGiveItsSamples` shows that the answer is true of both, and names the cause.

## Test

`InsideEnvelopeTest.aFloodOfSmallPacketsThatAddsFewBytesIsAnsweredAsAsked`, whose query is now refused, and `aFloodOfSmallPacketsThatFillsTheEnvelopeIsAnsweredAsAsked`, whose queries are admitted, fail without the fix and pass with it.
So does `CrowdedSwitchTest.theOneOnItsWayOutOfItsEnvelopeGivesWayFirst`. The study now shows no sum degraded inside its envelope. `SurgeInsideEnvelopeTest` fails unless absolute thresholds give up that accuracy.
`NamesTest.aListIsAssessedAgainIfAQueryThatUsesItGotInFirst`, the case after it, and `PendingChangesTest.aListAndAQueryThatWereAssessedTogetherDoNotTakeTheSameRoom` fail without the claim.
`InsideEnvelopeTest.aRouterThatBeginsToSampleDegradesNothing` and `aRouterThatBeginsToLoseSamplesDegradesNothing` are marked as expected to fail. A growing fleet has no test.

## Cost

That of Q-8. In a storm, sums that are beyond their envelopes can be degraded further than before.
A change of a list that loses 48 races in a row gets a 503. Commands have the new field `list_claim` and snapshots `costly_list_version`, and the rules for requests are now in their third edition.

## Lost samples and jumbo frames

Small fleets now [leave all of an epsilon to the samples](Q-9-fallen-traffic-is-degraded.md#a-fall-that-leaves-enough-samples) where they have room, so more loss fits than admission allowed for. The marked test of loss still fails, and must.
It loses 4,000 samples against a threshold of 2,500. All of them were of one key in one history, and of none in another, and the switch sees the same. Allowing for a tenth of all samples at admission would refuse every share under about a tenth divided by epsilon. Leaving the switch out would hide the flood that caused the loss. Both were only reasoned.

A query whose own traffic turns to jumbo frames, at routers that had shown none, has a sixth of the samples. Pricing that for all [was rejected](S-3901-jumbo-frames-degraded-other-customers.md). `SampledEnvelopeTest.aQuerysOwnTrafficThatTurnsToJumboFramesIsAnsweredAsAsked` is marked as expected to fail.
