# K-301. An alert that waits past the retention is never delivered

A webhook that was down for longer than answers are kept, an hour by default, never heard of floods whose answers had expired.

## How it showed

Found by a model that listed the promises and had not written the code, as [contradiction 14](../runs/review-of-the-documents.md#contradictions). The page on alerts promised that every alert is delivered, and stated both exceptions beneath.

## Cause

Alerts are [worked out from the stored answers](../alerts.md) as they are delivered, and the log keeps only each rule's progress. So `RuleOutbox` skips the epochs that have expired, and counts them in `highwater_alerts_skipped_epochs_total`.

Alertmanager is sent states, not events. Sending it an ended flood as firing would page someone for nothing.

## Fix

A webhook's rules now follow the answers whatever the webhook does, and their alerts wait in [a queue in the replicated state](../queued-alerts.md). Alertmanager is still sent states, by design.

## Test

`AlertsTest.anAlertThatWaitsPastRetentionIsStillDelivered` keeps a webhook down until the answers are gone, and then changes the leader. Its first form ran no leader at all until then, which no queue can survive: answers cannot be published without a leader. `AlertQueuesTest` covers the limits.

## Cost

One more command in the log for each request that a webhook accepts, and up to about 8 MB of heap for an owner whose webhook is down.

## Beyond the heap's room

Beyond 20,000 waiting events of one owner, alerts that began and ended were folded into a count. A queue now [goes on on disk](../queued-alerts.md#on-disk). `AlertQueuesTest.everyAlertOfALongOutageIsKept` failed without that, and `QueuedAlertsTest.aQueueOnDiskOutlastsASnapshotAndKnowsWhatItsWebhookMayHoldAsFiring` holds it to a model.

## Still open

The disk's room is a million events for an owner, and five million for all. Beyond that, and until an upgrade is finalized, alerts are still folded. `AlertQueuesTest.everyAlertIsKeptThoughTheRoomOnDiskIsUsedUp` is marked as expected to fail. No finite disk holds every outage, so what is left to choose is the number.
