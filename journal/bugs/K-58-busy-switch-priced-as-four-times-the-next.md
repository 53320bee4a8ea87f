# K-58. A truly busy switch is priced as four times the next

**Fixed.** A query that would run on such a switch is priced for all that it states.

## How it showed

Found by a model that read the project's record and had not written the code.

## Cause

`OutlierLimit` caps its figures, so that one false message cannot have every query refused.

## Fix

Nothing tells a busy switch from a liar, so `AdmissionPolicy` keeps two sets of prices while one is doubted. A query that includes the switch is priced as if its figures were true. One that leaves it out is priced with the cap, and is offered in every refusal where it fits.
Pricing only the switch's own budgets in full would have given envelopes far below its traffic. Figures that no switch could have are still capped for all queries.

## Test

`DoubtedSwitchTest`, and `OutlierLimitTest.aSwitchsOwnBudgetsArePricedForAllThatItStates`, which was marked as expected to fail.

## Cost

A refresh takes twice as long while a switch is doubted. Until it is revoked, a stolen key can force the `device` offer on more queries than before, and widen the envelopes of those that still fit.
