# A-5104. A range that stops at /24 no longer dropped an even carpet

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. `dst_ip/16..24` at 20 Gbps listed a carpet of 200 Gbps on a /20 as eight /23s. All awaited approval. `eb42b7bc` dropped them.

## Cause

The fix of [A-4505](A-4505-unlisted-host-passes-with-a-carpet.md) held the key's largest /24 to a *host's* even share, and one of two /24s always has half.

## Fix

The range's bound is held to the even share of its own longest prefixes. A host that a query for hosts lists is still held to a host's.

## Test

`WideRoutesTest.aRangeThatStopsAtBlocksDropsAnEvenCarpet` failed before the fix. So did two cases of `aRangeThatStopsAtBlocksSparesAHostsPairOfThemBesideACarpet`, for the carpet's part.

## Cost

Such a range cannot see inside a /24. Without a query for hosts, a /23 beside a carpet passes with it if its halves are within about three to one, though the larger may be one host. Neighbours must still pass without the largest unlisted host, so one host alone drops nothing.
