# A-103. After an outage, a flood that had ended minutes ago was blackholed

**Fixed.** A hold-down keeps a route, but begins none for a flood that is over.

## How it showed

Found by a model that tested the clients and had not written them. The flood's switch returned 10 s after the cluster, and the route came two minutes after the flood's end. After an outage of seven minutes, a steady flood was also resolved and raised again.

## Cause

A late revision's hold-down was counted from the present. And a backlog used up, all at once, the five minutes for which a lost switch is awaited.

## Fix

`RuleOutbox.withholdEnded` begins no lease for a key that later answers show to have long gone. Webhooks still hear of it. Late answers do not count towards the five minutes.

## Test

`AlertDeliveryTest.aFloodThatALateRevisionShowsLongEndedGetsNoLeaseUntilItReturns` and `WholeNetworkTest.aLongOutageDoesNotResolveAFloodWhoseSwitchReturnsLast`. The case was run again on real processes, and passed.

## Cost

None.
