# A-5410. A paused rule added a route

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A /24 fired and awaited approval. During an `apply` that lowered its threshold and moved its rule to a webhook, the peer got it for 5 s.

## Cause

The pause stopped new alerts, but not the proof of one that already fired.

## Fix

A paused epoch renews the proof of a route that a peer has, and gives no other. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aPausedRuleKeepsItsRoutesAndProvesNoKeyThatAlreadyFires` failed before the fix.
