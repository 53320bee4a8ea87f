# A-811. Prometheus lacked 100 s of answers after a router's switch died

**Fixed.** Live lists and a peak series show every key of the last minute's answers and revisions.

## How it showed

Found on real processes by a model that tested the clients and had not written them. A flood of 40 Gbps at a healthy switch was in twelve first answers, and in no scrape.

## Cause

Since [A-106](A-106-scrape-lacks-a-router.md) a scrape stays with the last answer that has a late router, for up to 90 s, and then jumps to the newest.

## Fix

One series cannot lag and later catch up without passing over epochs. Giving up on a disconnected switch at once would still skip the lag, and would go back in time at a failover. Adding newer keys to `highwater_key_bps` would mix two answers, which P50's check forbids. So they are `highwater_newest_key_lower_bps`, and the dashboard's peaks use both.

A model that tested that fix showed two gaps. A flood at another late router was still in no scrape (A-911), and the console, which now follows the same choice, froze for 75 s (A-914).
So once epochs have waited longer than any recent revision took, and one of them shows a key that rose by twice as much as any fell, the newest of them is current. Moving on at any rise failed `soIsOneWhoseDelayGrows`: ordinary changes of keys then hid a router that was only slower than before.

What is left has no fix in the choice of one answer. Until its 90 s are over, a dead router's answers look just like those of one whose delay has grown. Moving on hides the larger flood of a router that is alive, which is A-106, and staying passes over the smaller one. [A-941](A-941-latest-goes-back-for-a-slower-router.md) showed on real processes that such routers do come back.

## Test

`CurrentAnswersTest.aScrapeThatWaitsForADeadRouterStillHasAFloodElsewhere` and the test after it. Each failed without its fix. `evenIfTheRouterHadALargerFlood` is expected to fail.

## Cost

With flow exports a scrape parses two answers of each query, and has up to a third more series. A user's own PromQL has to name the new series. When the lag ends, or a router's revisions come in bursts, the main series still passes over epochs.

## Closed

The choice among overdue answers and `highwater_newest_key_lower_bps` are deleted: see [Live views](../live-views.md). A router whose switch is killed holds the current answer back for two ticks. One that only falls silent does so until its switch gives it up, and meanwhile the peaks have every other flood.
`CurrentAnswersTest.aFloodAtOneLateRouterIsShownAsSoonAsItIsPublishedThoughAnotherHasDied` has the case that was expected to fail.
