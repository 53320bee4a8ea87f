# A-822. A query's owner can steer another owner's routes

**Open.** The owner of a query or list can have hosts dropped by editing it, if the owner whom `mitigate` obeys has put a rule on that query.

## How it showed

Found on real processes by a model that tested the clients and had not written them. The query's owner lowered its threshold, and a host with 2 Gbps was blackholed. `--allow` and `--max-routes` still held.

## Cause

Only the rule's owner is checked.

## Fix

None was built, and the guide now says whom a rule trusts. If such edits were refused, any operator could freeze a colleague's query and lists by adding a rule, since coordinators do not know whom `mitigate` obeys. If `mitigate` demanded the query's owner too, routes that work today would stop at the upgrade. Holding routes for approval after another owner's edit is untried.

## Test

`RouteRulesTest.theOwnerOfTheQueryCannotWidenWhatAnotherOwnersRuleDrops` is expected to fail.

## Cost

None.
