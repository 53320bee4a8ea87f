# O-953. `fleet apply` read the interface `1,001` as two

**Fixed.** A cell of interfaces that may be one number with thousands separators is refused.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. The cell `1,001` gave `edge_interfaces: ['1', '001']`, with no complaint.

## Cause

Lists are split at commas and spaces.

## Fix

`FleetFile` refuses groups of three digits after commas. It refuses them after spaces only if one has a leading zero, since `501 502` is the documented way to write a list. So `1 234` is still two interfaces.

## Test and cost

`FleetFileTest.aMistakeIsNamed` fails without the fix. The list `101,102` must now be written `101 102`.
