# A-981. An alert that fired after a backup is never resolved after its restore

**Open.** After a restore, a webhook never hears `resolved` for an alert that fired after the backup.

## How it showed

Suspected from a reading of the code, and reproduced on real processes by the model that then worked on it. One flood began before a backup and one after. The restored cluster resolved the first one's alert, and raised and resolved both anew. The second one's first alert stayed firing.

The same run looked for an `incident` that both clusters gave out, and its four all differed. An id is made from the rule's number and the alert's first epoch, and a restore or a forced start passes over both. By a reading, two unrelated clusters do give one id if rule number, key and epoch all agree.

## Cause

The webhook alone still knows of that alert. [A-19](A-19-restore-leaves-alerts-firing.md) covered only what a backup holds.

## Fix

None is possible from a backup: the id needs the key and the epoch, which were lost with the disks, and a webhook cannot be asked. A new message that ends all earlier alerts would mean nothing to existing receivers. Alertmanager and `mitigate` are not affected, since their leases lapse.

## Test

`AlertsTest.soIsOneThatFiredAfterTheBackup` is expected to fail.

## Cost

None.
