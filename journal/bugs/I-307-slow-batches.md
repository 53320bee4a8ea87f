# I-307. sFlow in batches of over 1.25 s was counted in the wrong epoch

**Fixed.** A regular batch that spans a close is in both bounds, for any period under an epoch.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With batches every 2 or 3 s, steady traffic was wrong in 16 answers of 16.

## Cause

sFlow lets an agent hold a sample for a second, so `BatchTimer` took longer periods for the traffic's own.

## Fix

A longer period counts too, if each batch comes within 100 ms. Bursts that last longer stay exact.

## Test

`SflowBatchesTest.soIsOneOfAnAgentThatHoldsSamplesForSeconds`.

## Cost

Such an agent degrades answers. Its period shows only after five intervals.
