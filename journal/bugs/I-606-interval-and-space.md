# I-606. A sampler that states only an interval and a space is taken to be random

**Fixed.** Such a router needs `traffic_is_aperiodic`, as one that names its algorithm does.

## How it showed

Found by a model that tested the input fixes and had not written them. Options had elements 305 and 306, and no 304. With traffic in step, 8 answers of 8 were `ok` and wrong.

## Cause

`SamplingRates.saysPeriodic` read only the elements that name an algorithm.

## Fix

An interval and a space, with no other algorithm named, now say that the sampler is periodic, as RFC 5477 defines them.

A bound was worked out instead, so that the router could contribute without a line. Any key may have all the packets between two samples, so the only true one is 499/500 of the router's traffic at 1 in 500.
For a router with 2.5 million packets an epoch and a threshold of 1 million, that is an epsilon of 2.5 in every answer that includes it, with no key's lower bound above 5,000. It would cost the other switches their answers and tell nothing, so it was not built.

## Test

`MiscountingExportersTest.aSamplerThatNamesNoAlgorithmHidesNoKey`, with and without the line.

## Cost

A healthy router with such options, as Nokia's are, is `missing` until it has the line that the switch and `source check` print. An earlier tester's case of one demands that it contribute without the line, and now fails.
