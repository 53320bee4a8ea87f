# I-307. sFlow in batches of over 1.25 s was counted in the wrong epoch

**Fixed.**

## How it showed

Found by a model that tested the clients and connectors and had not written them. With batches every 2 or 3 s, steady traffic was wrong in 16 answers of 16.

## Cause

sFlow lets an agent hold a sample for a second, so `BatchTimer` took longer periods for the traffic's own.

## Fix

Learning longer periods too left an agent's first five batches wrong. `SampleBatches` now learns no period: many samples that come at once after a silence are in the bounds of every epoch that the silence touches. See [I-19](I-19-samples-have-no-time.md).
With batches of over 2.5 s, some epochs have no other samples. Such a switch was left out as if it had seen no traffic, and now stays in a `degraded` answer.

## Test

`SflowBatchesTest.eachBatchOfAnAgentThatHoldsSamplesForSecondsIsInTheBounds` covers periods of 1.5 to 5 s from the first epoch on. `countersBetweenTheBatchesSealNoEpochEarly` adds polling.

## Cost

Such an agent degrades answers, and admission refuses it fine queries. Its epochs wait for the next batch, so it can be only in revisions.
