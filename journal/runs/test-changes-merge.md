# Tests that changed with the merge

[The design](../merge-ahead.md) removed guesses from earlier merges' times, and the last resort is now needed less. Tests that asserted the old weakness could no longer pass.

| test | change | why it is as strict |
| --- | --- | --- |
| `ShortOfProcessorsTest.slowMergesBeginSoonerInPlaceOfNeedingTheLastResortForGood` | now `slowMergesNeedNoLastResortEvenAtTheirOnset` | It demanded the last resort in the first two epochs. It now forbids it, and checks those epochs too. Same seeds and load |
| `ShortOfProcessorsTest.mergesAreTriedAgainThoughStallsAndSlowRevisionsGoOn` | epoch `FIRST + 4` must have every switch | It demanded that this epoch lack switches |
| `LastResortTest.aSlowMergeGivesWayToSomeSwitchesAndAReasonAndRevisionsAddTheRest` | tasks take 400 ms more, in place of up to 300 | At the old delay a provisional merge answers, so no answer was made alone. The assertions are unchanged, and the old load is now `aMergeThatIsTooSlowOnlyFromTheCutoffGivesWayToAProvisionalOne` |
| `LastResortTest.itsAnswersAreTrueAndFinalThroughFaults` | even seeds add 400 ms to each task | It demands over 100 uses of the last resort, which the old load no longer gives (with 200 ms more it gave 40). No truth failed at any of the three loads |
| `MergeTimesTest`; `HurriedMergeTest.withTimeToScanTwoItTakesTheTwoBusiest` | deleted | Their code is deleted |
| `TimeBudgetTest.anEpochsOwnCutoffLeavesTimeForItsMerges`, `theLargestEpochStillWaitsForThePacersLastRoundTrips` | now `anExtendedCutoffLeavesTimeForItsMerges`, `anEpochOnPacedLinksStillWaitsForThePacersLastRoundTrips` | No cutoff depends on an epoch's bytes now. The inequalities are the old ones at no bytes |
| `PartitionTest` | deleted with `RowBatch` | `MergeTest.sortingAheadChangesNoAnswer` holds partitions of any generation to a plain map, `RowFormatTest` the shapes, and `SchemaTest` has the case of another secret |
| `FailedScanTest` | one query is degraded, not two | With twelve fixed groups the second shares the first's group, and is no longer a first scan. It must now stay `ok` beside the failed one |
| `MergeTest`, `SketchTest`, `ReportStoreTest` | the coins' seed, a bucket for a hash, `framesToDecode` for `adopted` | Interfaces only |
