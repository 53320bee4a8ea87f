# Q-5801. Removing the rule for /24s dropped a /16 that was listed but not yet firing

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The rule for /16s asked for six epochs. A carpet was on one /24, and the rule for /24s was removed in the fourth. The peer got the /16.

## Cause

Only a firing track remembered the narrower queries.

## Fix

A track remembers them from its first listing. That costs a list of numbers in each pending track of a prefix.

## Test

`WideRoutesTest.aRemovedRuleCountsForANetworkThatWasListedButNotYetFiring` failed before the fix.
