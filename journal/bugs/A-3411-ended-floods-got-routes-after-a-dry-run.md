# A-3411. Going from a dry run to announcing blackholed floods that had ended

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

A host was first dropped 85 and 139 s after its flood, in a hold-down of 15 minutes.

## Cause

Any delivered alert counted as having a lease, which the hold-down keeps.

## Fix

An alert whose routes were a dry run, or awaited approval, has no lease. So it is withheld as any other first request is, once its flood has been gone for a minute. An approval still sends it.

## Test

`RuleChangesTest.anEndedFloodsLeaseIsRenewedOnlyIfItsRouteWasAnnounced`.

## Cost

A dry run's log shows such a route ending when its last lease does, which can be before the hold-down ends.
