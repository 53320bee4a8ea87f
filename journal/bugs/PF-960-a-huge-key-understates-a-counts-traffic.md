# PF-960. A distinct count's `traffic` is far too low if one key has most of the pairs

**Fixed.** The answer's keys and bounds were true. Its `traffic`, which is an estimate, could be a seventh of one key's own `lower`.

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
`ErrorSummary.addPairs` divided a switch's reports by their probability, as if each were one pair. The formula before [PF-959](PF-959-a-thinned-count-overstates-its-traffic.md) did the same.
[The bounds](../../docs/accuracy.md#behind-a-lossy-filter) allow for it.

So such a query was not shown as outside its envelope. Its cost goes by cells too, so nothing was degraded.

## The options

The first guess was to correct it in the merge, by adding each listed key's estimate less what its cells gave. That is right only if the key is at one switch.
The merge sees the union of the cells, while the total adds up each switch's own, and a flood that is spread over many switches shares few cells at any of them.
These are real meters and a merge in one process, with 700,000 sources of one key divided among the switches:

| switches | before | corrected in the merge | corrected at the switch |
| ---: | ---: | ---: | ---: |
| 1 | 255,833 | 697,596 | within 5% |
| 4 | 462,810 | 924,730 | 689,516 |
| 64 | 673,967 | 1,149,586 | 678,768 (of 704,000) |

It would also miss keys that are not listed, and could not tell the busiest switch. Counting each large key's cells at the switch would take a table; that was not built.

## Fix

- A switch also counts its new cells below a second cut, which falls so that about 1,024 lie under it (`SharedCells`). So few hardly share cells. If that estimate is over 7% above the plain one, the summary carries their ratio. Otherwise the plain one stays, as it has less noise.
- A smaller shortfall can still show beside a key's bounds, so the merge raises the total to the sum of the listed keys' `lower`, and the busiest switch to the mean of that. With 22,000 sources at each of 32 switches, this gives 669,044 for 704,000, where the plain figure is 655,685.
- Shared cells cost nothing, so `EnvelopeGrowth` reads the plain figures as before. An answer has them as `priced_total` and `priced_busiest_switch` where they differ.

It remains an estimate. These are 30 simulated epochs each of one switch with one key, at level 0 and without the merge's floor, as parts of the truth:

| items | least | mean | most |
| ---: | ---: | ---: | ---: |
| 1,000 | 0.95 | 0.99 | 1.03 |
| 5,000 | 0.92 | 0.95 | 0.97 |
| 10,000 | 0.89 | 0.96 | 1.02 |
| 20,000 | 0.94 | 0.98 | 1.03 |
| 200,000 | 0.94 | 0.99 | 1.02 |

## Test

`InsideEnvelopeTest.aCountOfOneHugeKeyStatesItsTrueTraffic`, which got 255,833 for 700,000 pairs, and `soDoesOneWhoseHugeKeyIsAtManySwitchesOrAmongOthers`. Also `SharedCellsTest`, `ErrorSummaryTest` and `AdmissionPolicyTest.anEnvelopeDoesNotGrowForPairsThatSharedReports`.

## Cost

A switch does a few multiplications for each pair that has passed the lossy filter, and none for a repeat. That was not timed. It keeps 8 more bytes for each count, and a corrected summary is a byte longer.
