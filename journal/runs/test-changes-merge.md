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

## With [the cheaper merge](../merge-cost.md)

| test | change | why it is as strict |
| --- | --- | --- |
| `CouponCountTest`, `LossyPairFilterTest.filtersThatOverflowStillGiveTheMergeATrueCount` | They call the tally, in place of the functions on sorted arrays | Same data and assertions. The tally is what the merge now runs |
| `CouponCountTest.otherCouponsCountOnceEachBelowTheCut` | compact coupons, in place of exact ones | `CouponCount` no longer sees exact ones. `CouponSetsTest` and `MergeTest` hold those to a plain map |
| `CouponSetsTest.aKeyThatIsCountedInPiecesHasTheCountOfTheWhole` | only exact coupons must be counted in several pieces | **Looser by design:** short ones are no longer sorted, so one task counts a key's at 3 ns each. The count is checked as before |

A second reader found the first two restatements as strict. The third drops only the check that short coupons are counted in pieces, which was about speed; their count is checked as before.
It also noted that no test showed coupons combined ahead to be used at all. `MergeTest.couponsThatWereCombinedAheadAreTheOnesSent` now does.

## Lists of switches that are held once

`AnswerTableTest` now splits its answers itself, since the table is given them split. Its data and assertions are the same, and a second reader found it as strict.
`HeldBackDecodingTest` has its set-up in fields, for a second test. `lab/defects/1-saved.patch` plants the same defect in the scheduler's new lines. That reader found both as strict too.
