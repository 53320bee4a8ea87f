# I-307. sFlow in batches of over 1.25 s was counted in the wrong epoch

**Open.** sFlow from an agent that holds samples for over 1.25 s is counted in the wrong epoch until five equal intervals have shown its period.

## How it showed

Found by a model that tested the clients and connectors and had not written them. With batches every 2 or 3 s, steady traffic was wrong in 16 answers of 16.

## Cause

sFlow lets an agent hold a sample for a second, so `BatchTimer` took longer periods for the traffic's own.

## Fix

A longer period counts too, if each batch comes within a tenth of it. Bursts that last longer stay exact.

## Test

`SflowBatchesTest.soIsOneOfAnAgentThatHoldsSamplesForSeconds`. `soAreItsFirstOnes` is marked.

## Cost

Such an agent degrades answers, and admission refuses it fine queries. With a period of over 3 s it can also be `missing`.
