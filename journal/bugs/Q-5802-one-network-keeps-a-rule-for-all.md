# Q-5802. One listed /16 kept a removed rule alive for all others

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A host's flood kept one /16 listed while the rule for /24s was removed. A later carpet of 480 Gbps on eight /24s of another /16 got no route at all.

## Cause

The fix of [A-5409](A-5409-a-removed-rule-drops-the-network.md) judged every key by what all of the rule's tracks remembered.

## Fix

Each track is judged by its own memory. Tracks that remember the same queries share their findings, so an answer is read once for each different memory: mostly once, or twice when a key is new. That was not timed.

## Test

`WideRoutesTest.aRemovedRuleDoesNotCountForANetworkThatIsListedLater` failed before the fix.
