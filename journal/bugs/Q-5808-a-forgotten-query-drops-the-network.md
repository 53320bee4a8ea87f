# Q-5808. A /16 is dropped when the cancelled query for /24s passes its retention

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A carpet stayed on one /24, and the query for /24s was cancelled. With `--retention 60` the peer got the /16 68 s later. By default that would take an hour, which was only reasoned.

## Cause

A track remembers only the query's number, and a last answer that is no longer kept counts as no flood.

## Fix

**It is open,** and needs the same change as [Q-5804](Q-5804-a-narrowed-filter-drops-the-network.md). Meanwhile remove the rule for /24s, and keep its query until the /16 is no longer listed.

## Test

`WideRoutesTest.aNetworkIsNotDroppedWhenTheCancelledQueryForItsBlocksPassesItsRetention` is marked, and fails since the /16 is dropped.
