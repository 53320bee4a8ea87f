# A-5411. `apply` dropped a /16 between the edits of two thresholds

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

One /24 had 120 Gbps. The /16s went from 400 to 40 two epochs before the /24s went from 200 to 20, and the /16 was dropped.

## Cause

An unlisted /24 explained nothing, however high its threshold. And `apply` did not know that a prefix's rule depends on other queries.

## Fix

A prefix must pass without the most that one more key of a narrower rule can have, listed or not. `apply` counts the changes of all queries for destinations towards pausing a rule for prefixes, and the pause lasts until they all hold. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aCarpetOnOneBlockSparesItsNetworkThoughTheBlockGetsNoRoute`, `RefusedChangesTest.aRuleForPrefixesIsPausedWhileItsQueryAndAnotherForDestinationsChange` and `RuleChangesTest.thePauseOfARuleForPrefixesLastsUntilTheEditOfItsQueryForHostsHolds` failed before the fix.
