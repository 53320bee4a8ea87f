# I-606. A sampler that states only an interval and a space is taken to be random

**Open.** Traffic that keeps step with a sampler that takes every nth packet, and does not name its algorithm, can fall outside its bound.

## How it showed

Found by a model that tested the input fixes and had not written them. Options had elements 305 and 306, and no 304. With traffic in step, 8 answers of 8 were `ok` and wrong.

## Cause

`SamplingRates.saysPeriodic` reads only the elements that name an algorithm.

## Fix

None was built. No useful bound covers such a sampler ([K-25](K-25-periodic-sampler.md)), so it would have to need `traffic_is_aperiodic`, which is one more condition there.
That would keep out healthy routers with just these options, which so far must contribute with no further line.

## Test

`MiscountingExportersTest.norDoesOneThatNamesNoAlgorithm` is marked as expected to fail.
