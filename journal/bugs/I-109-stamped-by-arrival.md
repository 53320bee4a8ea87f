# I-109. Flows that are stamped by arrival can be in a later epoch

**Open.** With `stamp_by_arrival` and only uptimes, flows count as late as the promptest one came: by up to a scan of the router's cache, or by an inactive timeout if no active one is stated.

## How it showed

Found by a model that tested the inputs and had not written them. One lost datagram moved a flood by 15 s. In a survey of random routers, all wrong epochs had this setting.

## Cause

The promptest record sets the uptime against the clock. Each gap forgot it, and the first one was believed however long it had been idle.

## Fix

It is kept unless the uptime goes back. An epoch also waits until some flow has seemed as old as a stated timeout allows, which shows that the promptest had not been idle (`RecordAges.limit`). Until then the switch is `missing`.

A scan's delay remains. In a new survey of 60 routers, one with 0.3 flows a second and scans of 1 s was 6% off in 2 epochs of 14. A router that booted that much later sends the same bytes.

## Test

`MisleadingRecordsTest.aLostDatagramDoesNotMoveFlowsThatAreStampedByArrival` and `MiscountingExportersTest.uptimesAreBelievedOnceAFlowHasLastedForTheActiveTimeout`. `soAreFlowsThatAllWaitForAScan` is marked.

## Cost

Such a router is `missing` until its first long flow, and for good if `active_timeout_ms` overstates its timeout.
