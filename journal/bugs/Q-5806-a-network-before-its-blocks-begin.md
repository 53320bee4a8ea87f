# Q-5806. One `apply` that added the rules for /24s and /16s dropped the /16

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

During a carpet on one /24, `apply` added a query for /24s, its rule, and a rule for the /16s. The peer got the /16 an epoch before the /24.

## Cause

A narrower query that had yet to begin was left out of the evidence.

## Fix

No epoch gives a first proof before the first epoch of a narrower rule's query that could count the traffic. So a real carpet's route waits for that query too. Routes that stand are renewed as before. Starting the new rule later, as after a pause, lost by reasoning: a first epoch can still move.

## Test

`WideRoutesTest.aNetworksNewRuleWaitsForTheFirstAnswerOfANewQueryForItsBlocks` failed before the fix.
