# A-3409. A rule for routes and an unsafe edit were both accepted

**Fixed.** Found by a model that tested alerts and routes against a real GoBGP peer, and had not written them.

## How it showed

An edit to a share and a new rule, sent within 22 ms, both succeeded in 14 tries of 24. A host with 2 Gbit/s was then blackholed.

## Cause

Only the API checked, against a state that the other request had not reached yet.

## Fix

`RouteRules` moved to `state`, and `RequestApplier` checks every new rule, edit, import and destination with it. The API still calls it, to foretell a refusal. A coordinator of 0.2.0 would accept what this refuses, so the log checks only from wire version 10. Until then, and for anything that came in otherwise, each delivery says whether the version of the query that listed the key was safe, and an unsafe route awaits approval.

## Test

`RuleChangesTest.theLogRefusesWhicheverComesSecondOfARuleAndAnUnsafeEdit`, and the two tests after it.

## Cost

An edit is parsed once more, and an edit or import walks the rules once. This was not timed.
