# Q-5804. Taking a flooded /24 out of its query's filter drops its /16

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A carpet of 200 Gbps on one /24 was dropped. To spare that /24, the operator took it out of the filter of the query for /24s. The peer got the /16 11 s later.

## Cause

A track remembers a narrower query's number, and `RouteEvidence` reads its present version. An ended query counts with its last answer, but an ended version does not.

## Fix

**It is open.** The track should remember the floods that explained it, and not the queries that listed them, which would fix [Q-5808](Q-5808-a-forgotten-query-drops-the-network.md) too. That changes what a track stores, and was only reasoned. Meanwhile remove the rule for /24s instead, which spared the /16 in the control.

## Test

`WideRoutesTest.aNetworkIsNotDroppedBecauseItsFloodedBlockLeftTheFilterOfTheQueryForBlocks` is marked, and fails since the /16 is dropped.
