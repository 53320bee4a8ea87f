# A-5404. As a host's flood left the window of a range to /24, its /23 was dropped

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

`dst_ip/16..24` over 15 s was dropping a carpet. A host beside it had 45 Gbps, and its /23 was dropped 10 s after that ended.

## Cause

The /23 counted as an old piece of the carpet, because the answer one window earlier listed the host's /24. After a shorter flood it would have been the /23 itself.

## Fix

A key passes with older keys only if none of the range's longest prefixes inside it was listed in the window before. The same reading showed that neighbours passed with their listed hosts, so that six hosts could drop two /17s. Those are now discounted. [The design](../evidence-for-wide-routes.md#what-the-third-set-of-finds-had-in-common) has the costs.

## Test

`WideRoutesTest.aHostsFloodThatLeavesTheWindowOfARangeToBlocksDoesNotPassWithTheCarpetBesideIt` and `aFewListedHostsDoNotPassTogetherAsARangesNeighbours` failed before the fix.
