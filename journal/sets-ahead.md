# Coupons that leave before the close

**Outcome.** In a calm epoch the bytes of counts that leave after the close fell by two thirds, and the early counts among them by 86%. The gain in time needs many machines, and was not measured here.

## The problem

With 4,000 real switches in three sites, 46 MB of early counts left in one burst after each close, and the 6 MB of counts that the reducers were waiting for queued behind them. A trip took 75 ms at the median and 372 at the 99th percentile, against 45 for a small message.
Seven calm epochs of 23 lost 90 to 220 ms so. The others hid it behind a late seal.

Most of those bytes are sets that the `Precombiner` has written 100 to 200 ms before the close. [Two](short-merge.md#coupons-ahead-of-the-close-not-built) [earlier](the-wait-in-three-rough-sites.md#the-changes) entries put off sending them then, as needing a second way for counts to arrive.

## The options

| option | verdict |
| --- | --- |
| Early counts on a connection of their own | The reducer needs both before it can total, so the burst would still be on the path. Reasoned, not built |
| Fewer bytes | A coupon has two bytes already. Sorting [would save a quarter](../aggregation/src/main/java/org/highwater/aggregation/merge/ShortCoupons.java), and cost more than all the rest |
| Sets as a step of the standing merge | With churn that merge was withdrawn at about the close in every epoch, and its sets would go with it. Not built |
| **Sets that belong to the epoch** | Built |

The standing request only tells a scanner where to send each set. The reducer keeps it by epoch, measurement and partition, and lists its id with the candidates, as it does for a revision's kept batches.
So the second way was there already. A batch counts only if its scanner names it, and the scanner sends any that the reducer does not list. A set that was lost, or went to a reducer of the release before, costs bytes and never an answer.
If the merge has another reducer for it than was expected, it goes with the early counts as before.

Nothing is sent ahead once the epoch has closed, since the sketches would then queue behind it. Nor is it on paced links, where it would delay seals, and where a switch that misses the cutoff spoils the sets.

## What it gained

A recording of `kestrel,switches=1000` with seed 402817 and 423 queries, merged by five participants in one process. The sets were made from the frames of the first 4.6 s, by the scans of the epoch before. All variants listed the same keys with the same figures.

| MB | before the close | early counts | counts | sketches |
| --- | ---: | ---: | ---: | ---: |
| nothing combined ahead | | | 10.2 | 3.1 |
| as it was | | 9.5 | 2.6 | 3.1 |
| **sets ahead** | 8.3 | 1.3 | 2.6 | 3.1 |
| the same, and one reducer of five lost them | 8.3 | 1.3 | 4.3 | 3.1 |

In the same proportion, the real fleet's 46 MB become about 6. A storm gains little: its early counts were only 4 to 8 MB, beside 27 MB of sketches and 14 MB of counts.
A reducer holds the sets on its heap for up to 5 s after the close.

## Under faults

The simulations' epochs are too small to be combined ahead, so a temporary patch took away the `Precombiner`'s least sizes. `SimulationTest` then sent 21,605 partitions' sets ahead. Merges used them 20,657 times, and found another reducer 611 times. No answer was wrong.
One of its tests, `failuresOnFullLinksCostOnlyContributors`, failed with a report that reached no revision. It failed in that way before this change too, though for another switch.

No run on real processes has sent a set ahead yet. Our four cores gave each coordinator one, and at 400 and 1,000 switches most seals missed the cutoff. At 1,000 they did so without the change too.
