# K-25. A periodic sampler gets the bound of a random one

**Open.** Traffic that keeps step with a sampler that takes every nth packet can fall outside its bound.

## How it showed

Found by a model that reviewed the project's record and code. Only in a test.

## Cause

Algorithm 1 is taken as random.

## Fix

None was built. The only certain bound lets any key have all the packets between two samples, which degrades every answer. Keeping such routers out would drop a vendor's default setting, which must contribute.

## Test

Marked in `MiscountingExportersTest`.

## Cost

None.
