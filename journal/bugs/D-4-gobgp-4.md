# D-4. With GoBGP 4, a route was refused, or never withdrawn

**Fixed.** Peers' paths are told from local ones in the listings of both versions. GoBGP 4 itself has not been run.

## How it showed

Found by a model that read the code against GoBGP's, and had not written it.

## Cause

GoBGP 4 renamed `neighbor-ip` to `peer-address`, so a peer's path passed for a local one, and hid ours.

## Fix

`GoBgp.readListing` knows both. In the sources of 4.0.0 and 4.13.0, `pkg/apiutil/util.go` omits the field for a local path.

## Test

`GoBgpTest.aPeersPathNeitherPassesForALocalOneNorHidesIt`.

## Cost

None.
