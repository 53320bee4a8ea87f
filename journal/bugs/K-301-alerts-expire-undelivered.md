# K-301. An alert that waits past the retention is never delivered

**Open.** A webhook that is down for longer than answers are kept, an hour by default, never hears of floods whose answers have expired. Alertmanager gets only each alert's last state after an outage.

## How it showed

Found by a model that listed the promises and had not written the code, as [contradiction 14](../runs/review-of-the-documents.md#contradictions). The page on alerts promised that every alert is delivered, and stated both exceptions beneath.

## Cause

Alerts are [worked out from the stored answers](../alerts.md) as they are delivered, and the log keeps only each rule's progress. So `RuleOutbox` skips the epochs that have expired, and counts them in `highwater_alerts_skipped_epochs_total`.

Alertmanager is sent states, not events. Sending it an ended flood as firing would page someone for nothing.

## Fix

None has been tried. Keeping answers until they are delivered would let one dead webhook fill the disks. A saved queue of alerts would be smaller, and would need a limit too.

## Test

`AlertsTest.anAlertThatWaitsPastRetentionIsStillDelivered` is marked as expected to fail. It holds delivery up by starting the alerter late, and passes with a wait of 2 epochs in place of 30. Alertmanager's part has no marked test.
