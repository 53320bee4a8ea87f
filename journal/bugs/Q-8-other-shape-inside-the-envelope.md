# Q-8. Traffic of another shape, or at another switch, is degraded inside its envelope

**Open.** If the same volume comes from far more keys, or many queries' traffic moves to one switch, answers can be `degraded` although the traffic is inside their envelopes. Their stated bounds still hold.

## How it showed

Forty-seven queries were admitted while each switch had 200 sources. The same packets then came from forged sources, and all 47 were `degraded` at half of their envelopes.

## Cause

`SumCost` limits the cost to the keys that today's sample suggests, and charges it only where the traffic is today. The envelope promises any keys, at any switch.

## Fix

None has been tried yet. A sum's worst case is its traffic over its local threshold. Reserve that, with spare uplink standing in for counters, and measure how many queries are still admitted.

## Test

`InsideEnvelopeTest.theSamePacketsFromForgedSourcesAreAnsweredAsAsked` is marked as expected to fail. `theSameTrafficIsAnsweredAsAsked` is its control.

## Cost

None, since nothing has been changed.
