# X-4004. A route was announced, and its incident mitigated, with no BGP session

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

The peer was killed before the flood, and nothing said that the route went nowhere.

## Cause

`mitigate` read only the speaker's own table.

## Fix

A route is announced only if an established peer's Adj-RIB-Out has it, both in the reply to a delivery and in the leader's checks. Otherwise it is `unconfirmed`. GoBGP 3.10 leaves out of that table a family which the peer did not negotiate. Two tests that expected `announced` from a speaker without peers now have a peer.

## Test

`SentRoutesIT.aRouteBeatsTheCustomersOwnButIsUnconfirmedIfItLosesOrHasNoSession`.

## Cost

Each delivery and check runs up to three more commands, and one more for each peer that lacks a route.
