# I-683. A router with two long timeouts misses its first epochs

**Closed.** Such a router needs `cuts_idle_flows`, by design.

## How it showed

Found by the model that fixed [I-301](I-301-two-timeouts-of-a-minute.md), in a survey of 60 random routers ([record](../runs/inputs-after-the-last-fixes.md)). Eleven had timeouts of 60 s and 60 s, and lost 48 more epochs among them than before. One that rebooted was in none of its 14.

## Cause

It is the price of that fix. A record that seems cut while idle is believed only after 122 s without a successor.

## Fix

None is known. Until then, a router that holds a flood of that flow for both timeouts has sent the same bytes at the same times. The line, which `source check` prints, ends the wait.

## Test

`HeldFlowsTest.aRouterThatCutsIdleFlowsCountsFromItsFirstEpoch` is marked. `aLatePacketIsNotTakenForAnActiveTimeoutThatCutsIdleFlows` is its twin.
Two cases that passed before that fix, and that it had changed, are back and marked too: `oneThatTheActiveTimeoutEndedShowsThatItCutsIdleFlows` and `theyAlsoShowThatIdleFlowsAreCut`. Their flows all have one key, so a packet may have ended each record.

## How it ended

Traffic can no longer establish that fact, so `IdleCuts` went, and the router is `missing` without the line however long it runs. `HeldFlowsTest.onlyTheOperatorCanEstablishThatTheActiveTimeoutCutsIdleFlows` replaces the marked tests. See [Stated facts about flows](../stated-facts-about-flows.md).
