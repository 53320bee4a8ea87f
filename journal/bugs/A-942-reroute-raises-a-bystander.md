# A-942. A reroute to a router that exports flows blackholed a bystander

**Fixed.** While a late switch's revision is due, a share must also hold of the last total that had it.

## How it showed

Found on real processes by a model that tested the connectors and had not written them. 40 Gbps moved from a switch that is on time to a healthy router. After 5 s a customer with 4.5% was blackholed as over 30%.

## Cause

The network's traffic was taken to be the contributors' present total plus what the router last stated. The traffic that had moved was in neither.

## Fix

It is now at least the total of the newest answer that has the router, if the router came in a revision of the last 100 s. Demanding all that a leader without statistics demands was rejected: that adds a new key's whole size to the total, and so delays floods near the threshold when nothing has moved.

## Test

`WholeNetworkTest.trafficThatMovesToALateRouterRaisesNoBystander`, which failed without the fix. The test after it checks that a flood does not wait.

## Cost

A key that passes its share only because other traffic has just ended waits for the router's revision.
