# A-33. A restored snapshot's alerts went on firing, and hid new attacks

## How it showed

Found by an independent tester of the operator's tools ([record](../runs/last-test-of-the-operators-tools.md)).

A snapshot was taken while a flood's alert fired. The flood ended, its alert was resolved, and the snapshot was restored. A destination in Alertmanager's format then got a new lease for the old alert, though no answer listed its key.
If the key was flooded anew, a webhook never heard of that: its last news stayed "resolved".

## Cause

A rule that passed over epochs without answers kept its firing alerts, as if those epochs could not have resolved them. A backup's restore already started afresh ([A-9](A-9-ended-attack-is-blackholed.md)).

## Fix

An alert is *in doubt* if the gap is as long as what was left of its hold-down. It gets no new lease. The first answer that lacks its key resolves it. So does a new incident, once the key has been listed for the rule's `for_epochs` again.
A destination with leases is sent only the last state, so a route stays up through an attack that never stopped.

The first form of the fix raised the new incident from one answer. [A tester of it](../runs/testing-the-last-fixes-for-alerts-and-merges.md) showed that one spike was then enough, whatever the rule asked.
The second form ended an alert on a degraded answer that still listed its key, as [another tester](../runs/testing-the-last-corrections.md) showed. Such an answer now leaves it in doubt.
[The last tester](../runs/testing-the-final-code.md) found that the third form ended an alert in doubt the second time that its switch went missing. An answer that lists the key now resets `unknown_epochs`, as it does for any other alert.

## Test

`AlertTrackerTest.aKeyThatIsListedAfterALongGapIsANewIncident` and `anAlertWhoseKeyIsNotListedAfterALongGapIsResolvedAtOnce`, and `AlertDeliveryTest.anAlertFromBeforeThoseEpochsGetsNoNewLease`, fail without the fix.
The first of them, and `aKeyThatRevisableAnswersListAfterALongGapIsANewIncident`, fail with its first form too. `aDegradedAnswerThatListsItFarBelowTheThresholdLeavesItInDoubt` fails with its second. `aGapThatIsShorterThanTheHoldDownEndsNoIncident` has the other side. `anAlertStaysInDoubtWheneverItsSwitchIsMissing` and `anAlertStaysInDoubtIfItsKeyIsNeverListedForLongEnough` fail with its third.
On real processes, [an independent tester](../runs/testing-the-last-fixes-for-alerts-and-merges.md) reran both first cases with the fix's first form, and the case of `--for` with its second, and all passed.
[Another independent tester](../runs/testing-the-last-corrections.md) reran both first cases and that of `--for` with the second form, and they passed, but a case with degraded answers failed.
[An independent tester of the final code](../runs/testing-the-final-code.md) reran the case with degraded answers, and it passed, but an alert in doubt ended when its switch went missing for the second time.

## Cost

An attack that lasts through such a gap is two incidents for a webhook. If the first answer after the gap lacks its key, the alert ends without a hold-down. A lease runs out if its key stays in doubt for the rest of its five minutes. A rule's saved progress has two new fields.
