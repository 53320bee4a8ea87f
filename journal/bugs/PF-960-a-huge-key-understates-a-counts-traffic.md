# PF-960. A distinct count's `traffic` is far too low if one key has most of the pairs

**Open.** The answer's keys and bounds are true. Its `traffic`, which is an estimate, can be a seventh of one key's own `lower`.

## How it showed

A real switch captured a flood on one address, under `SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 2000 WITHIN 30%`. All these answers were `ok`.

| sources sent | the key's bounds | `traffic` |
| ---: | ---: | ---: |
| 713,339 | 678,991 to 738,141 | 249,600 |
| 1,239,652 | 1,176,482 to 1,285,741 | 302,969 |
| 2,588,503 | 2,422,355 to 2,664,117 | 373,075 |

With two million sources spread over 20,011 addresses, the figure was within 0.4%.

## Cause

A lossy filter reports each cell once, and a cell is a key with one coupon. There are 16,384 coupons for each halving of the hash, so a huge key's cells grow only with the logarithm of its items.
`ErrorSummary.addPairs` divides a switch's reports by their probability, as if each were one pair. The formula before [PF-959](PF-959-a-thinned-count-overstates-its-traffic.md) did the same.
[The bounds](../../docs/accuracy.md#behind-a-lossy-filter) allow for it.

So such a query is not shown as outside its envelope, and the envelope does not grow. Its cost goes by cells too, so nothing was degraded.

## What is left

The merge could add each listed key's estimate less its cells, but it does not know which switch's pairs those were. `EnvelopeGrowth` would then also reserve for pairs that cost nothing, so it should keep the present figure.

## Test

`InsideEnvelopeTest.aCountOfOneHugeKeyStatesItsTrueTraffic` is marked as expected to fail. It gets 255,833 for 700,000 pairs.
