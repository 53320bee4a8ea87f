# K-25. A periodic sampler gets the bound of a random one

**Open.** Traffic that keeps step with a sampler that takes every nth packet can fall outside its bound.

## How it showed

Found by a model that reviewed the project's record and code. Only in a test.

## Cause

Algorithm 1 is taken as random.

## Fix

None was tried.

## Test

Marked in `MiscountingExportersTest`.

## Cost

None.
