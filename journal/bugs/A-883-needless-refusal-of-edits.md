# A-883. Some edits under another owner's route rule got a needless 409

## How it showed

It was reported with the first fix of [A-822](A-822-query-owner-steers-anothers-routes.md).

## Cause

That fix let any operator put a route rule on a colleague's query, and then judged whether each of the colleague's edits could list more keys. It refused every change of the filter, even one that narrowed it.

## Fix

Such a rule is now refused, so no edit has to be judged. Under a stored rule of that kind, the query's owner can only rename it until the rule is moved, which [the upgrade demands](../safe-route-rules.md).

## Test

`RouteRulesTest.nobodyCanPutARouteRuleOnAnotherOwnersQuery` and `onesOwnRoutesAndOthersWebhooksHinderNoEditOrImport`.
