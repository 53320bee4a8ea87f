# A-104. After an outage, `query apply` doubled a query, or was undone by an earlier run

**Fixed.** It waits for what an interrupted run saved.

## How it showed

Found by a model that tested the clients and had not written them. Two voters were killed during an apply, which was run again as they returned. One query stood twice in 10 outages of 17, and an abandoned threshold stayed in 5 of 11.

## Cause

The list of queries hides what is saved until the switches confirm it, and the command trusted that list.

## Fix

`GET /v1/queries?pending=await` replies only once nothing is pending, or with a 503. The command uses it.

## Test

`DeliveryTest.aListThatAwaitsPendingChangesOmitsNoSavedQueryOrEdit`. Both cases were run again on real processes, and passed.

## Cost

Just after an outage, an apply waits for the switches.
