# K-3010. After an upgrade, an old rule on a share blackholed a bystander

**Fixed.** Found by a model that read the project's record for bugs that it did not list.

## How it showed

A rule from `2fe60105` on a share of 30% dropped a steady host when other traffic fell. It was only marked `UNSAFE`.

## Cause

The alerter trusted that a declared `mitigate`'s rules had been checked.

## Fix

Every delivery carries the hazards, whatever its destination is declared to be. This reverses [an earlier choice](../safe-route-rules.md): a missed route is the smaller harm.

## Test

`RuleChangesTest.anEarlierReleasesRuleAwaitsApprovalOnlyIfItIsUnsafe`.

The script, which needs a build of `2fe60105`, was not run again.

## Cost

Such a rule's standing routes go at the upgrade until they are approved. The changelog has the step.
