# A-981. An alert that fired after a backup is never resolved after its restore

After a restore, a webhook never heard `resolved` for an alert that fired after the backup.

## How it showed

Suspected from a reading of the code, and reproduced on real processes by the model that then worked on it. One flood began before a backup and one after. The restored cluster resolved the first one's alert, and raised and resolved both anew. The second one's first alert stayed firing.

The same run looked for an `incident` that both clusters gave out, and its four all differed. An id is made from the rule's number and the alert's first epoch, and a restore or a forced start passes over both. By a reading, two unrelated clusters do give one id if rule number, key and epoch all agree.

## Cause

The webhook alone still knows of that alert. [A-19](A-19-restore-leaves-alerts-firing.md) covered only what a backup holds.

## Fix

No backup can name that alert: its id needs the key and the epoch, which were lost with the disks. So every alert now has `cluster`, and after a restore or a forced start each webhook first gets [one event that ends the alerts of all other clusters](../queued-alerts.md#after-a-restore). Alertmanager and `mitigate` need none, since their leases lapse.

## Test

`AlertsTest.anAlertThatFiredAfterABackupIsEndedOnceAfterItsRestore` and `aFloodFiresAnewAfterAForcedStartThoughLessThanItsHoldDownWasLost`.

## Cost

A receiver that keeps open alerts must learn the kind `former_cluster`. One that does not sees the end of an unknown incident, and is no worse off than before. A webhook that was added after the backup is unknown to the new cluster, and hears nothing.
