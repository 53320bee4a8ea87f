# A-821. A share fired for a bystander when a router lost 15 s of exports

**Fixed.** A switch that is in none of a query's answers counts with its recent peak, which is saved.

## How it showed

Found on real processes by a model that tested the clients and had not written them. In [A-502](A-502-share-without-a-live-router.md)'s case the router's datagrams were lost for 15 s, and the rule on 30% fired for a key with 4.6%.

## Cause

A-502's fix believed the newest statistics. Those of an incomplete epoch state too little.

## Fix

Every coordinator keeps each switch's recent peaks (`PeakTraffic`), and a switch that is in none of a query's answers counts with its peak of five minutes. The case then passed.

A model that tested the fix restarted that switch with the sole coordinator, and the rule fired again (A-912). Calling the traffic unknown for five minutes would let every dead switch delay alerts after a restart. So a rule on a share saves the peaks of the switches that its answers lack with its progress, and does so within an epoch when their sum rises by a tenth.
One sum for all of them would be smaller, but would count a switch twice once it contributes. The five minutes now leave out an outage, or a long one would have used them up.

On real processes a key with 4.5% fired the rule on 30% within 25 s of the restart before this, and not afterwards.

## Test

`WholeNetworkTest.aSwitchIsNotBelievedToCarryNothingUntilItsExportsHaveBeenLostForFiveMinutes`, which failed without the fix. So did `aMissingSwitchIsNotBelievedToCarryNothingAfterItAndTheCoordinatorRestart`. The two after that check that a real flood still fires at once, and the outage.

## Cost

For five minutes after a flood at such a switch, a share needs more to fire. A rule's progress grows by about 25 bytes a peak, and holds only the 1,000 largest.

## Since

[The roster](../switch-roster.md) has replaced this fix. Its tests still hold.
