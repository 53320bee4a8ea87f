# S-201. A listed but idle port made its router `missing`

**Open.** A router with a wholly idle listed port is `missing` until it has `core_interfaces`, if it exports traffic between core ports or names no outputs.

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A healthy router with a backup link in `edge_interfaces` was in no answer.

## Cause

The guard of [K-29](K-29-unmatched-edge.md) doubted all traffic from the core until every listed port had been seen.

## Fix

An unlisted port whose traffic all leaves by listed ports agrees with the list, so `EdgePorts` no longer holds a port that was never seen against it.

Traffic between two unlisted ports is still doubted. A typo in one of two ports gives the same records, and then answers lack that traffic. Putting it in the bound would degrade every answer.

## Test

`EdgeListTest.aBackupPortMayNeverBeSeen`. `soItMayWhereTrafficPassesBetweenCorePorts` is marked. A case like the first passes on real processes.

## Cost

A typo goes unseen while all of that port's traffic leaves by listed ports. That is open in K-29.
