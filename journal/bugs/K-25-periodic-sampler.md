# K-25. A periodic sampler gets the bound of a random one

**Fixed.**

## How it showed

Found by a model that reviewed the project's record and code. Only in a test.

## Cause

Algorithm 1 is taken as random.

## Fix

The only certain bound lets any key have all the packets between two samples, which degrades every answer. Whether traffic keeps step is a fact about the link, so the operator states it.
A sampled record keeps the switch `missing` if element 35, 49 or 304, or NetFlow v5's header, says that the sampler is periodic, unless the source has `traffic_is_aperiodic: true`. The switch and `source check` print that line.

## Test

`MiscountingExportersTest.aPeriodicSamplerInStepWithItsTrafficHidesNoKey`. Its controls state the line, or make the sampler random.

## Cost

Such routers need one more line. A sampler that does not state its algorithm is still taken to be random.
