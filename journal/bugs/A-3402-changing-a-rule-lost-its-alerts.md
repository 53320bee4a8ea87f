# A-3402. With flow exports, changing a rule dropped a route, undid a withdrawal and lost an alert

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

Only `hold_down` changed. A steady flood's route was gone for 27 s, a withdrawn route came back, and a webhook never heard of a flood that two revisions listed.

## Cause

A change was an addition and a removal, and the wait between them allowed no time for revisions.

## Fix

A rule changes with one entry of the log, and keeps its number, progress and decisions: see [the design](../changing-rules.md).

## Test

`RuleChangesTest.aChangedRuleKeepsItsIdItsAlertAndTheWithdrawal` and `RefusedChangesTest.aRulesSettingsChangeWithOneRequest`.

## Cost

It needs wire version 10. The change no longer waits for any epoch.
