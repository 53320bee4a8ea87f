# A-5409. Removing the rule for /24s dropped their /16

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A carpet on one /24 had ended. Within 4 s of `alert remove` the peer got the whole /16.

## Cause

The last minute's epochs were judged by the rules that existed now. [A-4506](A-4506-cancelled-query-rewrites-evidence.md) had covered only a query that ends. A carpet that went on, or that a window still held, dropped the /16 in both cases.

## Fix

Only the newest epoch that can be judged gives a first proof. The alert's track remembers which queries had narrower rules, for as long as its key is listed, and a cancelled one counts with its last answers. That replaces A-4506's special case. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aNetworkIsNotDroppedBecauseTheRuleForItsBlocksWentAway`, `aCarpetThatEndedInAnOutageGetsNoRouteThoughAHostKeepsItsBlockListed` and `RandomRuleChangesTest` failed before the fix.
