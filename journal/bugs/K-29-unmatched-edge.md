# K-29. A wrong list of edge interfaces gave empty answers

**Fixed.**

## How it showed

Found by a model that reviewed the project's record and code. A typo, a renumbering and a new bundle each gave `ok` answers without the flood.

## Cause

Whatever was unlisted passed for transit.

## Fix

`EdgePorts` doubts an unlisted port until every listed one has been seen after it. Waiting for any one match would miss a typo in one of two. Traces and captures are not checked.

For a while a port was exempt if its traffic all left by listed ports, for the sake of idle backup links ([S-201](S-201-idle-backup-port.md)). That hid a typo at a router without a core. A listed port that is never seen shows the risk, so the exemption is gone, and the switch prints the line `core_interfaces`.

A port can also join an unlisted bundle that is busy already. So the listed ports must be seen after each such epoch ([I-604](I-604-port-joins-a-busy-bundle.md)).

With `core_interfaces` nothing is inferred: any port in neither list is doubted. Only that finds an edge port that was simply never listed, which otherwise looks like the core.

## Test

`EdgeListTest`. `soIsATypoAtARouterWithoutACore` and `aPortThatJoinsABusyBundleIsMissedThoughItsTrafficThenChanges` fail without the last two rules. On real processes all cases are `missing`, and their controls right.

## Cost

Without `core_interfaces`, an idle listed port keeps a router that exports its core links `missing`. With it, each new port must be listed.
