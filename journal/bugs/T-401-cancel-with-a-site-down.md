# T-401. With a coordinator and a switch down, a cancelled query's alerts keep firing

**Fixed.** A cancelled query's alerts end within the usual wait for revisions, however long its last epoch is held open.

## How it showed

Found by a model that tested the fixes and had not written them. The webhook had no `resolved` 150 s after the cancel, in 2 runs of 2. With only the switch dead it came within 50 s. The ten minutes are from the code.

## Cause

`RuleOutbox.read` waits until the query's last epoch is finalized. Since [epochs finish by evidence](../finished-epochs.md), that waits ten minutes for a switch that may be cut off with its aggregator.

## Fix

Ending the alerts and ending the rule were one step, and are now two. The alerts are resolved once the last epoch has waited as long as a standing rule's would. The rule reads on until the epoch is finished, so a later revision still raises a new key, and resolves it at once. [A-22](A-22-cancelled-query-loses-late-alerts.md) therefore does not return after an outage.

## Test

`AlertsTest.theRuleOfACancelledQueryEndsThoughItsLastEpochIsHeldOpen`, which now also sends such a revision.

## Cost

Alertmanager and routes hold leases, so they get only the end of an alert that is raised so late.
