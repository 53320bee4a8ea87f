# A-1301. With a window, a range of prefixes dropped a /16 for a flood on one host

## How it showed

A live cluster replayed 0.6 thresholds of ordinary traffic over a /16, and then 1.4 thresholds to one host in it. The rule was on `dst_ip/16..32` with `OVER 1m`.
`mitigate --dry-run --shortest-v4 16` announced the /16, then a /17, then a /19, and reached the host only after 20 s of these. The same rule without a window announced only the host.

## Cause

While the flood fills the window, the prefixes around the host pass the threshold before it does, and are rightly listed. The rule waited two epochs, which outlasts a window of only one.

## Fix

A range's rule for routes waits an epoch longer than its window. By then a steady flood has filled the window, and its host is the listed key. Such a rule's routes therefore come up to a window later than they did.

## Test

`AlertDeliveryTest.aRangeAsksForNoWiderRouteWhileAHostsFloodFillsItsWindow`.
