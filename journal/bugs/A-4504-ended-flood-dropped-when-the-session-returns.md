# A-4504. A flood that ended while the BGP session was down was dropped when it returned

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The session was down for 95 s, and a host was flooded for 10 s of that. The peer first got the route 93 s after the flood's end. If `mitigate` was down instead, it got none.

## Cause

The route waited in GoBGP's table for its hold-down. `unconfirmed` stood both for a route that was never sent and for one whose session has flapped, which must return.

## Fix

A route's report in the log says `never_sent` until a delivery or a check of `RouteWatch` shows that a peer has it. The leader ends such a lease at the moment from which it would begin none: when the flood has been gone for a minute, or for a shorter hold-down. The alert goes on firing, and gets a route at once if the flood returns. An approved route stays. [A-5101](A-5101-a-host-keeps-an-unsent-route.md) was a remainder.

Deliveries alone would not do. The first reply can come before GoBGP has sent a healthy route, and the next a minute later, just when a route that hides its attack would be recalled. Deciding in `mitigate` would forget at its restart.

## Test

In `WideRoutesTest`, `aFloodThatEndedWhileTheSessionWasDownLeavesNoRouteToSend` and `aNewLeaderKnowsThatNoPeerWasSentAnEndedFloodsRoute`. `anOutageOfTheSessionSparesARouteThatWasSentAndOneWhoseFloodGoesOn` is the healthy case, and `RouteWatchTest` has the checks' part.

The tester's script failed before the fix. It and its control passed after it, once each, at load averages of 70 to 90.

## Cost

Two bytes in the log for such a route, and two lookups for each firing key in an epoch. A session that returns within the minute still gets the route, as a `mitigate` that returns does.
