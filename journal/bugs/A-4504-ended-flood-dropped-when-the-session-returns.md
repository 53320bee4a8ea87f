# A-4504. A flood that ended while the BGP session was down is dropped when it returns

**Open.** A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The session was down for 95 s, and a host was flooded for 10 s of that. The peer first got the route 93 s after the flood's end. If `mitigate` is down instead, it gets none.

## Cause

The route waits in GoBGP's table for its hold-down. `unconfirmed` stands both for a route that was never sent and for one whose session has flapped, which must return.

## What a fix needs

None was tried. The rule's progress must record whether a peer ever had the route, and the leader must withdraw one that none had, since withholding its renewal leaves it for five minutes.

## Test

`WideRoutesTest.aFloodThatEndedWhileTheSessionWasDownLeavesNoRouteToSend` is marked as expected to fail.
