# K-13. A new query's first epochs can lack switches for good

**Open.** If the coordinators fail within moments of a 201, the switches never hear of the query. Its answers for the outage are `no_data` or partial, and no revision adds them.

## How it showed

Three of 80 queries that were aimed at such a moment had it. In the simulation it happens every time that the coordinators pause as the query is saved.

## Cause

A query's first epoch is fixed when it is saved, whether or not any switch gets the plan.

## Fix

None has been tried yet. Hold the 201 until the connected switches have the plan, which costs one round of the fleet. [PF-3](PF-3-outage-after-a-list-change.md) has the same cause.

## Test

`OutagesTest.aQueryThatWasSavedJustBeforeAnOutageHasEverySwitch` is marked as expected to fail. Its control waits 1.5 s before the outage.

## Cost

None, since nothing has been changed.
