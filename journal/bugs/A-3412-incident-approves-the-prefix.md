# A-3412. Approving a host's incident also dropped its /24

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer. `incident list` showed one host as the target, and `mitigate approve i-1` announced the /24 around it too.

## Cause

The command approved every alert of the incident. That includes the indirect ones, of wider keys that pass their thresholds only because of the attack.

## Fix

An approval leaves the indirect alerts out; each can still be approved by its key. A withdrawal takes them in, since it errs towards no route. The console decides key by key, and did not have the fault. The fix costs nothing.

## Test

`RouteCommandsTest.anIncidentIsApprovedForItsTargetAloneAndWithdrawnWithThePrefixesAroundIt`.
