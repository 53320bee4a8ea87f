# A-818. A route that had no room waited a minute after there was some

**Fixed.** Refused alerts are sent again as soon as a route ends.

## How it showed

Found on real processes by a model that tested the clients and had not written them. Twelve victims had Flowspec rules, of 20 allowed. `query apply` replaced their query, and four had no rule for 47 s.

## Cause

Old and new routes counted together for a moment, so four new ones were refused. They were sent again only with the next renewal.

## Fix

When a destination has ended a route, each of its rules that has a refusal renews at once. `mitigate` could have kept a waiting list, but operators would then not have seen those routes until the renewal.

## Test

`RouteRulesTest.aRefusedRouteIsAskedForAgainAsSoonAsAnotherEnds`, which failed without the fix.

## Cost

Such a victim is still without a rule for one request. Alerts that were refused for other reasons are repeated too.
