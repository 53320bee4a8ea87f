# A-5412. A carpet on one /24 dropped its /16 if the /24s had a filter and a longer window

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The peer got the /16 with the first answer, and the /24 10 s later.

## Cause

A narrower rule with any filter was discounted, but only one with an equal filter was waited for.

## Fix

Every narrower rule is waited for, unless its filter's destinations lie outside the prefix. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aNetworkWaitsForTheLongerWindowOfItsBlocksIfTheirFilterLetsItThrough` failed before the fix.
