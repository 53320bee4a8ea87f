# V-5201. A query that began just after all coordinators restarted lacked connected switches for good

Found by the model that had changed the schedule, in the record of [a run with 4,000 real switches](../runs/real-fleet-on-one-schedule.md).

## How it showed

One query was confirmed just after all five coordinators had lost power. The last revisions of its first three epochs lack 160, 31 and 2 switches that the other queries' have. Its answers name them as `missing`, so none is wrong.

## Cause

After an outage a query [waited 2.5 s](K-13-first-epochs-lack-switches.md) for the switches, and took the others for dead. The coordinators' metrics show that the homes had 1,666 switches 1 s after the log's return, 3,059 after 6 s, 3,830 after 11 s and 3,975 after 16 s. The query's first epoch began after 8 s.

## Fix

No wait runs out until 750 ms have passed in which no further switch has come back (`PlanDelivery`). A fleet that is back within 1.75 s waits as it did.

## Test

`PlanDeliveryTest.afterAnOutageAQueryWaitsForAsLongAsSwitchesKeepComingBack` fails without it. The run with real switches was not repeated.

## Cost

After an outage of a large fleet's coordinators, submissions wait for as long as the fleet takes to return, and clients retry meanwhile.
