# Q-5803. A rule for TCP held back a UDP carpet's route for its whole window

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The /16s counted UDP over 5 s, and the /24s TCP over 60 s. A UDP carpet got its route after 61 s.

## Cause

The fix of [A-5412](A-5412-a-filter-skips-the-wait.md) compared only the filters' destinations.

## Fix

A narrower query is neither waited for nor discounted if the two filters' sources, or the values of a number such as the protocol or a port, are apart (`Filter.excludes`). Lists, flags and negated prefixes are not compared. Filters that differ only in those are taken to overlap, so the /16 waits for the longer window.

## Test

`WideRoutesTest.aNetworkWaitsOnlyForTheWindowOfARuleThatCanCountItsTraffic` failed before the fix.
