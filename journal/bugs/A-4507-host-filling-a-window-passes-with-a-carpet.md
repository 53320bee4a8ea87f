# A-4507. While a host's flood filled a range's window, its /25 passed with the carpet beside it

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

A range had 20 Gbps over 15 s, and was dropping a carpet. A host on the next /24 then got 50 Gbps, and its /25 was dropped an epoch before the host. With the carpet far away it was not, nor at `eb42b7bc`.

## Cause

A flood of any size is listed as a prefix while it enters or leaves a window. That prefix passed together with its neighbours.

## Fix

A key that continues no prefix of the answer one window earlier passes only with other such keys. A host whose flood begins within a window of the carpet can still pass with it, which is a case of [A-4505](A-4505-unlisted-host-passes-with-a-carpet.md). That was only reasoned.

## Test

`WideRoutesTest.aHostsFloodThatEntersAndLeavesARangesWindowDoesNotPassWithTheCarpetBesideIt`.

## Cost

A single new piece of a carpet that is already listed can wait one window.
