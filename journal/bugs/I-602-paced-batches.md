# I-602. An sFlow batch that took over 100 ms to send counted when it arrived

**Fixed.**

## How it showed

Found by a model that tested the input fixes and had not written them. With a batch each second, sent over 150 or 300 ms, 4 answers of 10 were `ok` and wrong, at each start and end of a flood.

## Cause

`SampleBatches` took a longer burst for the start of a flood. It also took the next batch to begin filling only when the last had been sent.

## Fix

A burst whose datagrams hold several samples may last half of the silence before it, up to 500 ms. The batch after it may hold samples from its beginning on.
A longer limit would make batches of a quiet router's random datagrams, and delay its seal at each flood.

## Test

`SflowBatchesTest.aBatchMayTakeAWhileToSend`.

## Cost

A flood that ends a silence across a close can delay that seal, and its own first samples, by 500 ms.
