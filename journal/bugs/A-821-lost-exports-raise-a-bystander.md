# A-821. A share fired for a bystander when a router lost 15 s of exports

**Fixed.** A switch that is in none of a query's answers counts with the most that it has stated in five minutes.

## How it showed

Found on real processes by a model that tested the clients and had not written them. In [A-502](A-502-share-without-a-live-router.md)'s case the router's datagrams were lost for 15 s, and the rule on 30% fired for a key with 4.6%.

## Cause

A-502's fix believed the newest statistics. Those of an incomplete epoch state too little.

## Fix

Every coordinator keeps each switch's recent peaks (`PeakTraffic`).

## Test

`WholeNetworkTest.norIsItBelievedToCarryNothingUntilItsExportsHaveBeenLostForFiveMinutes`, which failed without the fix.

## Cost

For five minutes after a flood at such a switch, a share needs more to fire.
