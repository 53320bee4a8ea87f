# Tests that changed with late exports and the checks of probes

| old | new | why |
| --- | --- | --- |
| `SflowTwinHistoriesTest.steadyTrafficInBatchesOrTrafficInBursts`, row "one slips over a close" | `SflowHoldUpsTest.aBatchThatSlipsOverACloseCostsItsTwoEpochs` | A broken period is a trace, so this is no limit |
| `batchesHeldBehindEmptyDatagramsOrTrafficInBursts`, with the held batches sent off the period | the same, with them sent on the period | The same |
