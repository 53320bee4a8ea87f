# G-302. A route stayed "announced" after `mitigate` had stopped

**Fixed.** A route counts as announced only while its speaker confirms it.

## How it showed

Found by a model that used the console in a browser, as an operator would. A route was approved, and `mitigate` was then stopped, which withdraws its routes. The incident said "Announced" and "mitigated" until it ended. Its report gave 11 minutes for a route that had stood 19 s.

## Cause

A route's state was the reply to the last successful delivery. A failed delivery changed nothing, and the next one was up to a minute away.

## Fix

`RouteWatch` asks `mitigate` every two seconds which routes GoBGP holds. Any other is `unconfirmed`, which ends its announced time in the report. See [the design](../confirmed-routes.md).

## Test

`RouteWatchTest`, and `ConsoleRoutesIT`, which deletes the route at GoBGP and then stops `mitigate`.
