# PF-818. A switch that woke during a short outage was lost from new queries

**Fixed.**

## How it showed

Found by a model that checked the promises and had not written the code.

A replaying switch paused for 38 s, and a query was added meanwhile. All coordinators paused for 6 s around its waking. Three epochs of the new query lacked the switch for good.

## Cause

The switch waited 2.5 s for a coordinator, and then measured its whole backlog by the plan that it had.

## Fix

That short wait is there to keep a deadline. An epoch that closed during the pause has none left, so `PlanCache` waits 30 s for its watermark.

The wait is bounded because a switch measures epochs in order. One that sat out an hour's outage would be missing from first answers until it had caught up.
Beyond the bound it is a switch that is cut off, which lacks a query that it could not have heard of.

## Test

`PlanCacheTest.theWaitForAPlanOutlastsAShortOutageAndEndsWithIt`.

## Cost

Such a switch has up to 30 s more to catch up on.
