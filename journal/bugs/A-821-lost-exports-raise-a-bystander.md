# A-821. A share fired for a bystander when a router lost 15 s of exports

**Open.** If a busy router is in none of a query's answers, and its switch restarts together with every coordinator, a share can fire for a bystander.

## How it showed

Found on real processes by a model that tested the clients and had not written them. In [A-502](A-502-share-without-a-live-router.md)'s case the router's datagrams were lost for 15 s, and the rule on 30% fired for a key with 4.6%.

## Cause

A-502's fix believed the newest statistics. Those of an incomplete epoch state too little.

## Fix

Every coordinator keeps each switch's recent peaks (`PeakTraffic`), and a switch that is in none of a query's answers counts with its peak of five minutes. The case then passed.

A model that tested the fix restarted that switch with the sole coordinator, and the rule fired again (A-912). Calling the traffic unknown for five minutes would let every dead switch delay alerts after a restart. Saving the peak with the rule's progress is untried.

## Test

`WholeNetworkTest.norIsItBelievedToCarryNothingUntilItsExportsHaveBeenLostForFiveMinutes`, which failed without the fix. The test after it is expected to fail.

## Cost

For five minutes after a flood at such a switch, a share needs more to fire.
