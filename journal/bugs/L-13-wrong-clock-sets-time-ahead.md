# L-13. One wrong clock at a restart of all coordinators set the state's time ahead for good

## How it showed

One of three coordinators started with its clock a day ahead, and a client retried a cancel there. The query's `last_epoch` was a day away. With that coordinator gone,
a query on a new prefix list still began about 65 s after its 201, and no cancelled query was forgotten.

## Cause

The cluster's time is a coordinator's own clock until it has heard a majority's. Commands waited only for the log, so they could be stamped before that. The state's time never fell.

## Fix

Requests and periodic commands wait until the cluster's time is known. Changes of members and revocations do not, since they do the same at any time and may be needed to restore contact.
The record of delivered alerts no longer has a timestamp. A tick that is more than an epoch behind the state's time sets it back, though never to before the newest published epoch.
That also repairs a state that already has a wrong time. Only ticks with the new field `corrects_time` do so, and an old log is replayed as it was first applied.

## Test

`QueriesTest.nothingTakesItsTimeFromACoordinatorsOwnClock` and `SavedStateFaultsTest.cancelledQueriesAreStillForgottenAfterOneTimestampFromAWildClock`.
The script with a wrong clock on real processes was run again: the cancelled query ended with the present epoch, and the new one began 4 s after its 201.

## Cost

After a start, a change gets a 503 until the coordinator has reached a majority on the peer ports. A tick has a new field.
