# G-324. An incident was "mitigated" though most of its hosts had been refused a route

**Fixed.** Its `route_states` then include `refused`, which the console shows as "partly mitigated".

## How it showed

Found by a model that had not written the code, by reading. `mitigate` announces 20 routes by default. A carpet on 96 hosts would get those, and a green badge in the list of incidents, while 76 hosts had no route.

## Cause

The badges came from the incident's routes, and a refused alert has none.

## Fix

An incident notes whether one of its direct, firing alerts was refused by a rule that has routes for other keys. Counting every refusal would not do: a rule on a /16 is always refused, and its attack may be wholly dropped by the routes of narrower rules.
The mark is too cautious if another rule's wider route covers the refused keys.

## Test

`IncidentTrackerTest.aCarpetLacksRoutesWhileSomeOfItsHostsAreRefusedWhatOthersGet` and `IncidentsTest.routeStatesSayThatSomeKeysWereRefused`.
