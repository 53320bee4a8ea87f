# Q-5807. `apply` dropped a /16 before it added the rule for /24s

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

During a carpet on one /24, `apply` lowered the threshold for /16s and added a rule for /24s. The peer got the /16 between the two.

## Cause

`rulesToPause` counted only the changes of saved rules, so it saw one change and paused nothing.

## Fix

A rule for routes that is to be added counts as a change for the rules for prefixes.

## Test

`RefusedChangesTest.aRuleForPrefixesIsPausedWhileItsQueryChangesAndANarrowerRuleIsAdded` failed before the fix.
