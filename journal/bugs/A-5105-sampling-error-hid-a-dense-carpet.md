# A-5105. On samples, a range no longer dropped a dense carpet

## How it showed

Found by a model that tested the fixes and had not written them, on real processes. At 1 in 1,000 and an epsilon of 25%, a carpet of nine thresholds on 16 hosts was listed as eight /31s. All awaited approval. `eb42b7bc` dropped them.

## Cause

The fix of [A-4505](A-4505-unlisted-host-passes-with-a-carpet.md) held the larger host's upper bound (1.11 to 1.14 million) to three quarters of the key's lower bound (1.11 million). Both carry the sampling error. The tests' model had a fixed error of 5%, and could not show it.

## Fix

A part's interval is about as wide as its key's at most. So an even part's upper bound is within its share of the key's upper bound plus that width, and `SpreadFloods.mostOfOnePart` now allows that much. It never allows over the old share of the key's *upper* bound, however wide the bounds.

| option | why it lost (only reasoned) |
| --- | --- |
| always compare upper bound with upper bound | it also eases keys of many hosts, which need no easing |
| allow the width, with no cap | at 25% a /23 with 17 of its 22 Gbps on one host would pass |

## Test

`WideRoutesTest.aRangeDropsADenseCarpetThoughItsBoundsAreAsWideAsOnSamples` failed before the fix. `wideBoundsDoNotLetAHostsBlockPassWithTheCarpetBesideIt` is the other side. The model's error can now be set, and its default is unchanged.

## Cost

With wide bounds, a key of two or four hosts can pass with its neighbours though it is less even than before. For keys of many hosts the limit changes only once the interval is wider than about half the lower bound.
