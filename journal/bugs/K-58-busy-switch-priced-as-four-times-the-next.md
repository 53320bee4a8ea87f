# K-58. A truly busy switch is priced as four times the next

**Open.** Unless it is in `admission.trusted_switches`, a switch that is far busier than all others can be given more queries than it can carry.

## How it showed

Found by a model that read the project's record and had not written the code.

## Cause

`OutlierLimit` caps its figures, so that one false message cannot have every query refused.

## Fix

None has been tried. Its own budgets could be priced in full, with the `device` offer in a refusal. One stolen key could then force that offer on every new query.

## Test

`OutlierLimitTest.aSwitchsOwnBudgetsArePricedForAllThatItStates` is marked as expected to fail.
