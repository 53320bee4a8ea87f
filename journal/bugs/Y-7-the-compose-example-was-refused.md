# Y-7. The routers' file that comes with Compose was refused

**Fixed.** It has the column `edge_interfaces`.

## How it showed

`fleet apply` refused `deploy/container/routers.csv`, so a first cluster from Compose would have had no router.

## Cause

A router on another host must state its edge interfaces. `FirstClusterIT` replaces the router's address with one on the loopback, which need not.

## Fix

The file says `all`, and when that is wrong.

## Test

`FleetFileTest.theFileThatComesWithComposeIsAcceptedAsItIs`.
