# A-4502. A range dropped a listed host's /24 near a carpet

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A range had a threshold of 20 Gbps, and hosts one of 10. A host had 17, and its own route, and the rest of its /24 had 5. With a carpet in the same /22, the /24 was dropped too. With the carpet far away it was not, nor at `eb42b7bc`.

## Cause

A range's neighbouring keys pass together, and that sum ignored the answers for hosts.

## Fix

A key does not join its neighbours if one listed host may have over half of it. Discounting all its listed hosts would let any query with a low threshold keep a range from dropping a carpet.

## Test

`WideRoutesTest.aRangesPrefixThatIsMostlyOneListedHostDoesNotPassWithTheCarpetBesideIt`.

## Cost

Neighbours pass together only once the answers for hosts are in. That takes a whole window after such a query is added.
