# G-222. Records without addresses from a core port made a router missing

**Fixed.**

## How it showed

Found by a model that played routers from public guides. A monitor of MPLS labels on a core port kept its router out of every answer.

## Cause

A record that could not be read was a loss before its port was looked at.

## Fix

It costs nothing if it entered by a listed core port, and so did any replies. A core record's sampling rate likewise needs no fact and no confirmation.

## Test

`UncountedTrafficTest.recordsWithoutAddressesCostNothingOnlyFromACorePort`, and `aCorePortsRateNeedNotBeConfirmed`.

## Cost

None.
