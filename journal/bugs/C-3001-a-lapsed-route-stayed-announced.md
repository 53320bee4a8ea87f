# C-3001. A lapsed route stayed announced in an incident's record

**Fixed.** Found by a model that used the console as an operator would.

## How it showed

Two coordinators were down for seven minutes. The customer's report said for good that the route had stood for the two minutes after it lapsed.

## Cause

A period ended when a leader next looked.

## Fix

A route's report and its period have the end of its lease, and the period ends then at the latest. The report also names the periods in which a route was unconfirmed. The outage was not repeated on real processes.

## Test

`IncidentTrackerTest.aRoutesTimeEndsWithItsLastLeaseThoughNoLeaderSawThat`.

## Cost

A rule with routes, and its incident, are saved at each renewal, once a minute.
