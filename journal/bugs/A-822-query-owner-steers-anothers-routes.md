# A-822. A query's or list's owner can steer another owner's routes

**Open.** The owner of a list can have hosts dropped by changing it, if the owner whom `mitigate` obeys has put a rule on a query that uses it.

## How it showed

Found on real processes by a model that tested the clients and had not written them. The query's owner lowered its threshold, and a host with 2 Gbps was blackholed. `--allow` and `--max-routes` still held.

## Cause

Only the rule's owner was checked.

## Fix

For queries it is fixed. While another owner's rule sends a query's keys to a blackhole or Flowspec destination, an operator's edit gets a 409 if it changes the filter or could list more keys. Renaming, raising the threshold and any edit by an administrator still work.

That was first rejected, since any operator can then hinder a colleague's edits by adding a rule: coordinators do not know whom `mitigate` obeys. But such a rule already barred the filters that no route can match, the refusal names it, and an administrator can remove it. That is far less harm than a dropped host.

Two other ways were weighed, and not built. If `mitigate` demanded the query's owner too, routes that work today would stop at the upgrade. Holding routes for approval after another owner's edit fails silently: a colleague's honest edit lets the next attack through.

Neither refusing nor holding suits lists. The guide has them imported from a timer and used by any operator's query, and a new customer widens a rule just as a hostile entry does. Each import would fail, or would stop automatic routes.

## Test

`RouteRulesTest.theOwnerOfTheQueryCannotWidenWhatAnotherOwnersRuleDrops`, which failed without the fix, and the three after it. `theOwnerOfAListCannotWidenWhatAnotherOwnersRuleDrops` is expected to fail.

## Cost

Such an edit needs an administrator, even if it only narrows the filter. The changelog has the step.
