# Q-16. An offer can be refused when it is submitted

**Fixed.** An offer could be refused in steady traffic, only because a new sample priced the standing queries higher. An offer still holds no room, so other queries or more traffic can take its place, as the docs say.

## How it showed

Found by an independent tester of the promises, at `b8e48d7c`, with steady generated traffic and no fault.

One client submitted each offer at once, with up to 12 earlier offers standing. It got a second 422 for 11 of 149, and with another seed for 4 of 76. With an empty plan it got 1 of 136, at another coordinator.

## Cause

An offer left only a tenth of the free room (`CounterOffers.OFFERED_PART`). On a full plan that room is a small difference of large estimates, and the standing queries are costed again from each new sample.
Each coordinator also has its own sample. `with_device_filter` has no margin at all.

## Fix

An offer is now the nearest that would also fit if the standing queries held a fifth more. If none would, it is the nearest that fits today, as before. So no offer is withheld, and the rule that admits a query is unchanged.

In a model, 18 plans on 16 switches with steady traffic were filled with distinct counts, and each offer was submitted after a new sample:

| | offers | refused | queries admitted in all |
| --- | --- | --- | --- |
| before | 373 | 17 | 376 |
| with the fix | 580 | 3 | 597 |

A margin of a fifth on the query's own cost was tried too, and taken out. It loosened offers on an empty plan, and `ReservationIT` failed: the offer that it submits then reported 9 bytes of the 151 kB that were reserved.

**What remains.** The margin on the query's own cost is still a tenth, an offer that is made for want of a safer one has no more than that, and `with_device_filter` has none.
Admitting an offer as it was assessed would end it, but the request would have to carry that assessment, and a query could be admitted that the newest sample refuses. That was not tried.

## Test

`AdmissionPolicyTest.anOfferIsAdmittedAfterAnotherSampleOnANearlyFullPlanToo` fails without the fix. Its traffic is steady, and only the sample changes.
`anOfferWithANarrowMarginIsStillMadeIfThereIsNoOther` fails if such offers are withheld. `everyOfferOfAnEpsilonIsAdmittedAfterAnotherSample` shows what remains, and was marked as expected to fail.

On real processes, `lab/promises/operator_scenarios.py --seed 41310 offers` ran on three busy cores. It got a second 422 for 2 of 126 offers without the fix, for none of 111 with it, and for none of 95 with both margins. Those numbers alone are too small to show a difference.
When [an independent tester](../runs/testing-the-last-fixes-for-alerts-and-merges.md) ran that seed again, 1 of 207 offers was refused.

## Cost

On a plan that is filling, an offer can be looser than the nearest that fits. As one plan was filled, 11 of the 30 thresholds that were offered were higher than before, by up to six times, and one epsilon was twice as wide. The first 12 offers were the same.
A refusal searches twice for each offer. That was not timed on a large fleet.

## The end

[Standing queries are now held at their reservations](../admission-refit.md#cancelled-capacity-did-not-always-come-back), so the free room no longer moves with the sample. The marked test passes.
In a model like the one above, with 18 plans filled by offers of epsilons and of thresholds, none of 702 was refused. The offered query's own price still comes from the newest sample, with a tenth to spare,
and a rare filter's can move by more. The run on real processes was not repeated.
