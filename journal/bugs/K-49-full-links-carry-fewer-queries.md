# K-49. Full links carry far fewer than 500 queries

**Open.** On full 100 Gbps links, admission refuses much of the standard mix of 500 queries.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code. Two full links of `dense` admit 318 of the 500. [The docs](../../docs/performance.md) have other fleets.

## Cause

The mix needs more of a full link's switch than its budgets hold. In a small fleet each link has a large part of the traffic, so its sampling thresholds are low, and one thread changes every counter.

## Fix

[Pricing the real start](../pricing-the-start.md) took six captured links from 259 to 357, against 397 replayed. Keeping the promise after an idle epoch ([PF-954](PF-954-a-short-burst-defeats-the-forecast.md)) took them back to 266. The rest is refused for counters and for the mean of the processor.
Proposed: divide counting among threads by key, as for [K-46](K-46-live-full-link-falls-behind.md), and make counters cheaper.

## Test

`LinkPlansTest.fullLinksCarryTheWholeMix` is marked as expected to fail.

## One seed of `kestrel`

With the seed 735119, `kestrel` admits 482 of the mix, where 0.2.0 admitted 484 and the seed 811203 admits 495. Sixteen of the 18 refusals are for the counters of one switch, from the 449th query on. Each names that switch, and has an offer. The other two are the costliest distinct counts, for the uplink.
That switch's counters are really reserved in full, so nothing was changed.
