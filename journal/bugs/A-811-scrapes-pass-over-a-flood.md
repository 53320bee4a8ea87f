# A-811. Prometheus lacked 100 s of answers after a router's switch died

**Fixed.** While a scrape gives an older answer, it also has the keys of the newest, under a name of their own.

## How it showed

Found on real processes by a model that tested the clients and had not written them. A flood of 40 Gbps at a healthy switch was in twelve first answers, and in no scrape.

## Cause

Since [A-106](A-106-scrape-lacks-a-router.md) a scrape stays with the last answer that has a late router, for up to 90 s, and then jumps to the newest.

## Fix

One series cannot lag and later catch up without passing over epochs. Giving up on a disconnected switch at once would still skip the lag, and would go back in time at a failover. Adding newer keys to `highwater_key_bps` would mix two answers, which P50's check forbids. So they are `highwater_newest_key_lower_bps`, and the dashboard's peaks use both.

## Test

`CurrentAnswersTest.aScrapeThatWaitsForADeadRouterStillHasAFloodElsewhere`, which failed without the fix.

## Cost

With flow exports a scrape parses two answers of each query, and has up to a third more series. A user's own PromQL has to name the new series. What only another late router saw in a passed epoch is still in `query history` alone.
