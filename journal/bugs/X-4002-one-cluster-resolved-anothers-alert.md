# X-4002. One cluster resolved another's alert at a shared Alertmanager

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

With the same files at both, Alertmanager lacked a firing alert for 9 and 30 s of 95.

## Cause

Labels alone identify an alert, and the cluster was an annotation.

## Fix

The label `highwater_cluster` has the cluster's id. A name that outlasts a restore would need a setting, and be wrong by default. `mitigate` ignores the label, so a restored cluster still takes over its leases.

## Test

`RuleChangesTest.equalRulesAtTwoAlertmanagersGiveOneIdentityThatNamesTheCluster`.

## Cost

After a restore or a forced start a lasting flood pages again, and its former alert lapses within five minutes.
