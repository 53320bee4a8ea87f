# Q-1405. A request did not use statistics that had already come

## How it showed

A port's traffic rose from 0.2% to 1.5% of the network's. A request came 2 s after the close, when the coordinator held every switch's statistics of that epoch. Its envelope was 6,390 packets, and the port had carried 24,055.

## Cause

Since [submissions stopped waiting](../submissions-do-not-wait.md), a request goes by the epoch before unless a switch has foretold a change. While requests keep coming, statistics are taken in as soon as they are all there.
But with no request in the last minute, they lay unread until the routine refresh, 3 s after the close or later. Before that change, every request caused a refresh.

## Fix

The first request in a minute notes which epoch's statistics are all in, and requests wait until the snapshot has that epoch. They wait for one refresh, and never for a switch.

Doing so for every request would be simpler. It was not chosen, because a large fleet's refresh takes 0.3 s, and about one request in ten would meet it (by reasoning).

## Test

`FloodOnKnownPortTest.theFirstRequestsInAWhileCoverASmallOneWhoseStatisticsHaveCome` fails without the fix.
