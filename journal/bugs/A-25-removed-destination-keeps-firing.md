# A-25. Removing a rule and then its destination left alerts firing

## How it showed

Found by an independent tester of the clients and connectors ([record](../runs/testing-clients-and-connectors.md)).

Both requests got a 200. The webhook was healthy, and in 6 of 12 tries it never got `resolved`.

## Cause

A destination took its ending rules with it. That was meant for a dead one, but every rule needs a moment to end.

## Fix

The removal is a 409 while an ending rule has unresolved alerts, unless delivery to that destination is failing.
An independent tester of this fix found that it missed a lease that had just been given, since that is not saved first. For a destination in Alertmanager's format, every ending rule now counts.

## Test

`AlertsTest.aHealthyDestinationStaysUntilItsAlertsAreResolved` fails without the fix. `aDestinationThatAcceptsNothingCanBeRemoved` has the dead destination, and `aDestinationStaysWhileItMayHoldALeaseThatNoBackupEnds` the lease.

## Cost

A script that removes both must try the second request again, for a few seconds, or for a minute after [a cancel](A-22-cancelled-query-loses-late-alerts.md).
