# A-822. A query's or list's owner can steer another owner's routes

The owner of a list could have hosts dropped by changing it, if the owner whom `mitigate` obeys had put a rule on a query that uses it.

## How it showed

Found on real processes by a model that tested the clients and had not written them. The query's owner lowered its threshold, and a host with 2 Gbps was blackholed. `--allow` and `--max-routes` still held.

## Cause

Only the rule's owner was checked.

## Fix

A rule that announces routes is accepted only if its owner owns the query and its lists. Edits and changes of a destination's kind are held to the same. [The journal](../safe-route-rules.md) has the options, the first fix, and what becomes of stored rules.

## Test

`RouteRulesTest.nobodyCanPutARouteRuleOnAnotherOwnersQuery`, `aRouteRuleReadsNoOtherOwnersListSoThatImportsNeverFail` and `theOwnersOfAStoredRulesQueryAndListCannotSteerItsRoutes`.

## Cost

The owner whom `mitigate` obeys needs its own copy of a shared query or list.
