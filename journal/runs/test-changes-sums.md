# Tests that changed with the token buckets

| test | commit | change, and why |
| --- | --- | --- |
| `RouteActionTest.flowspecDropsExactly…ExceptByPortsOfSctp` | `cbb7c76b` | Now `…OfOtherProtocols`. A query that reads ports no longer drops whole protocols. It is still an equality |
| `RouteLeasesTest.aFlowspecRuleMatchesTheWholeKeyButNoPortOfIcmp` | `cbb7c76b` | Its ICMP key has no port. The key with port 0 moved to the refusals |
| `InsideEnvelopeTest.aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked` | `58b58999` | The expected failure became `aShareOfTooFewSamplesIsTrueOfBothHistoriesThatGiveThem`. That proves the limit for 10 samples. The old case had 1,000, which is still degraded and is not proven |
| `CountMinFilterTest` | `d86f09d0` | `TokenBucketsTest` holds each key to its own bound, and not only to the slack |
| `SumTableTest.aSumThatMovesKeepsItsCountsAndHashes` | `d86f09d0` | Deleted with the partitions |
| `InsideEnvelopeTest.aLateBurstOfLongKeysIsAnsweredAsAsked` | `d86f09d0` | Passes, so its mark went. It now also asserts that the query was admitted |
| `CounterAuditTest` | `d86f09d0` | One list of a batch's rows has a new name |
| `FlowCacheTest.thinningHasNoBias…` | `0d07d598` | Deleted with thinning. Cases of `ObservedErrorTest` and `PreAggregationTest` that were named after it kept their traffic and assertions |
