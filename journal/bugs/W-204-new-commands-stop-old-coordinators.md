# W-204. Amid an upgrade, one firing alert stopped the cluster

**Fixed.** Coordinators of `0f1b7579` are refused.

## How it showed

Found by a model that tested upgrades and had not written them. One of three coordinators was upgraded, and led while an alert fired. Both old ones then failed on "a command of a newer version", in two runs of two.

## Cause

The new leader wrote commands for incidents and follow-ups under the old wire version.

## Fix, test and cost

As for [W-201](W-201-old-switch-ignores-new-filters.md).
