# S-201. A listed but idle port made its router `missing`

**Fixed.** A remote router's list of edge ports does not load without `core_interfaces`, and an idle listed port is never doubted ([the decision](../sflow-directions-and-edges.md)). The tests are `SourceCheckTest.aRemoteRoutersListOfEdgePortsNeedsItsCorePorts` and `EdgeListTest.anEdgePortMayNeverBeSeen`. The sections below describe the earlier, partial fixes.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A healthy router with a backup link in `edge_interfaces` was in no answer.

## Cause

The guard of [K-29](K-29-unmatched-edge.md) doubted all traffic from the core until every listed port had been seen.

## Fix

The switch prints the whole line, such as `core_interfaces: [9]`, and `source check` asks for both lists. With it the router is in every epoch.

A first fix believed an unlisted port whose traffic all left by listed ports. It let a typo give wrong `ok` answers, and was undone.

## Why no more is possible

Take the list `[7, 513]`, and records from 9 to 7 and from 7 to 9. At one router 9 is the core and 513 a backup. At another 9 is an edge port, mistyped as 513. Settings, bytes and times are the same, and the true values differ by all of port 9's traffic. So no `ok` answer is right for both.

## Test

`EdgeListTest.aBackupPortMayNeverBeSeenWithTheLineThatIsPrinted`, and `soIsATypoAtARouterWithoutACore` for its twin. `soItMayWithoutThatLine` is marked. Both twins were run on real processes.

## Cost

One line for such a router.
