# L-606. Fast voters published the future just after an upgrade

**Fixed.** An upgraded cluster whose last answers had contributors publishes nothing until it hears most of them.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. The voters returned from the upgrade 90 s fast, before any switch had been upgraded.

## Cause

Earlier releases kept no list of their switches, so the cluster took itself for one that has none.

## Fix

The last answers show which it has.

## Test and cost

`WrongClocksTest.fastVotersWaitAfterAnUpgradeToo`. Answers wait until most switches are upgraded.
