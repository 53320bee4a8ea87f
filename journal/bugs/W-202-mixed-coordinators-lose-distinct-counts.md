# W-202. Amid an upgrade, distinct counts had no keys and no bound

**Fixed.** Coordinators of `0f1b7579` are refused.

## How it showed

Found by a model that tested upgrades and had not written them. In two rolling upgrades from `0f1b7579` with no fault, distinct counts "could not be computed" for 5 and 9 epochs, and no revision could follow. The same restarts on one build lost none.

## Cause

The sets of coupons that a merge exchanges had a new encoding under the old wire version.

## Fix, test and cost

As for [W-201](W-201-old-switch-ignores-new-filters.md).
