# A-35. A late revision's keys beyond a rule's room raised no alert

## How it showed

Found by [an independent tester of the clients and connectors](../runs/testing-clients-once-more.md), at `bbafaf82`. A switch was paused for 53 s, and a flood on 150 keys entered there. Revision 1 listed them all. The webhook got 100 alerts for keys, and no `too_many_keys` for the rest.

## Cause

For an epoch that was already final, the rule looked only at single keys.

## Fix

Such a revision also raises `too_many_keys`, if a key that it adds finds no room. That alert is remembered when it ends, as [a key's is](A-30-late-revision-raises-an-ended-flood.md), so that a late part of the same flood does not raise it again.

## Test

In `AlertTrackerTest`, `aLateRevisionsKeysBeyondTheLimitShareOneAlert` and `aFullRuleSpeaksForALateKeyButNotForAnOldOne` fail without the fix. `lateKeysThatFitNeedNoSharedAlert` and `aLateRevisionDoesNotRaiseASharedAlertAgainThatHasEnded` are the controls.
On real processes, the tester's case gave no `too_many_keys` before the fix, and one after it, as it does without the pause. Each was run once, at a load of 70 to 120.

## Cost

An ended `too_many_keys` takes one of the 202 places for ended incidents in a rule's saved progress, under an empty key. What remains of A-30 now holds for this alert too.
