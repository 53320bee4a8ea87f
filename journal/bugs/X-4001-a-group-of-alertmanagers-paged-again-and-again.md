# X-4001. A group of Alertmanagers paged again and again for one alert

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

With a destination for each, as the guide advised, one flood paged 11 times in 50 s.

## Cause

Each destination has a rule of its own, whose id is a label.

## Fix

A rule that is added while an equal one sends to another Alertmanager takes that one's label, for good. Dropping the label would have let two different rules at one Alertmanager resolve each other. A label made of the settings would change with them, in mid-alert.

## Test

`RuleChangesTest.equalRulesAtTwoAlertmanagersGiveOneIdentityThatNamesTheCluster`.

## Cost

Existing pairs of rules must be added again.
