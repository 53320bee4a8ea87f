# A-3408. A route that GoBGP never sent counted as announced

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

The peer had the customer's /24 with a local preference of 200, so the blackhole route lost.

## Cause

Any local path counted, and it had the default preference.

## Fix

Blackhole routes have a preference of 10,000, and one that still loses is `unconfirmed` ([X-4004](X-4004-announced-without-a-session.md)). An import policy was not added: one that rejects by default also rejects local routes, and the routers would still prefer their own path.

## Test

The test of X-4004.

## Cost

None.
