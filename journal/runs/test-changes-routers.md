# Tests that changed with late exports and the checks of probes

| old | new | why |
| --- | --- | --- |
| `SflowTwinHistoriesTest.steadyTrafficInBatchesOrTrafficInBursts`, row "one slips over a close" | `SflowHoldUpsTest.aBatchThatSlipsOverACloseCostsItsTwoEpochs` | A broken period is a trace, so this is no limit |
| `batchesHeldBehindEmptyDatagramsOrTrafficInBursts`, with the held batches sent off the period | the same, with them sent on the period | The same |
| `ExportGapsTest.aSilentDomainIsNamedUntilItIsBack`, naming the silence in epoch 20 | the same, in epoch 8 | An idle stream is now waited for until 89 s. Epoch 20 is still open when the domain returns, and is `missing` for its gap in numbers |
| `aRateThatIsStatedTooSeldomIsNotBelievedInBetween`: `exporter_rate_unconfirmed` | the same epoch is `missing` for `exporter_rate_changes`; `LongTimeoutsTest.aRateThatIsStatedEveryTenMinutesMustBePromised` | The epoch now waits for the next options |
| `ExportSurveyTest.aTimeoutThatIsTooLongIsNamed` at 60 s | at 120 s | 60 s now contributes. `LongFlowTest` expects "60 s or less" in the advice for the same reason |
| Marked I-17: `aProbeOnASlowLinkIsInEveryEpoch`, silent between exports a minute apart | kept and still marked, with the longer delay allowed. Beside it: `aProbeOnASlowLinkThatRepeatsItsTemplatesIsInEveryEpoch`; `aProbeThatSendsNothingBetweenItsExportsOfEveryHalfMinuteIsInEveryEpoch`; `FlowExportLimitsTest.aLastDatagramThatWasLostLooksLikeAQuietProbe` | Only a later datagram shows that none was lost, and the old probe sent none within 90 s |
| Marked I-28: `aRouterThatNamesTheBundleOnIngressAndItsMemberOnEgressIsCounted`, exactly 50,000 packets | unmarked, within a tenth | Its sampler is random, so no code could have passed it |
