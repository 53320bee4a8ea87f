# X-4007. The shipped unit started GoBGP with its API on every address

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

It was read in the units. Debian's `gobgpd.service` passes no `--api-hosts`, and the API has no password.

## Cause

`highwater-mitigate.service` wanted that service.

## Fix

It no longer does, and a drop-in keeps the API on loopback through `GOBGPD_OPTIONS`, which Debian's unit for 3.10 passes on. The units were not run under systemd.

## Test

None.

## Cost

Operators enable `gobgpd` themselves.
