# A-3401. `query apply` blackholed hosts that neither the old files nor the new would drop

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

New files lowered two thresholds, took one rule off BGP and lengthened the other's `for`. Two bystanders were dropped for 29 s.

## Cause

Queries were edited first, and the old rules read the new answers.

## Fix

A rule for routes is paused while more than one thing that it depends on changes: see [the design](../changing-rules.md). Two more mixtures were found by reading. A new rule read the last answers to the threshold that an edit had just replaced, and a replaced query was given the old rule's settings first.

## Test

`RefusedChangesTest`, from `aRuleForRoutesIsPausedWhileBothItAndItsQueryChange` on; `RuleChangesTest.aPausedRuleKeepsItsAlertAndRaisesNoKeyUntilTheEditedQueryListsIt` and `aNewRuleForRoutesReadsNoAnswerToTheThresholdThatAnEditHasJustRaised`.

## Cost

A flood that begins during such a run gets its route only once the run has ended and its changes hold. An interrupted run leaves the rule paused until the next.
