# A-5403. A /24 stayed dropped once its query for hosts was edited or cancelled

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

With a hold-down of 20 s, the /24 was still announced 110 s after its carpet, since one host's flood kept the alert firing.

## Cause

A proof aged only once an answer refuted it, and without a query for hosts none could.

## Fix

It ages with any complete answer that lists the key and gives no proof, once the next has come. So a carpet that goes on without a query for hosts also loses its route after the hold-down, and awaits approval. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aRouteGoesAHoldDownAfterItsLastProofThoughNoQueryForHostsIsLeftToRefuteIt` failed before the fix.
