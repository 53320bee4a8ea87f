# Recovery's newer tests, without their fixes

Several tests that were added between `d81c78c9` and `13b823cd` had never been seen to fail. A model that had not written them changed one expression at a time in a copy, put that class first on the class path, and ran the test.
Of 18 changes, 17 were caught.

| what was taken out | the test that failed |
| --- | --- |
| a receipt's hash is checked | `TrailTest.aReceiptShowsAnotherLogEvenIfItsTermBeganAlike` |
| Raft's own entries do not count | `TrailTest.aNewLeadersFirstEntryIsNoSignOfAnOldLog` |
| receipts match by the whole id | `SwitchWitnessesTest.copiesThatAreUpgradedAgainAreHeldOnlyToTheirOwnReceipts` |
| an inspection finds the nonce | `LogDiskTest.theNonceIsKnownBeforeAnEntryIsApplied` |
| former clusters' receipts are kept | `ReceiptFileTest.theLastReceiptOfAFormerClusterIsKept` |
| a receipt may lack its trail | `ReceiptFileTest.aFileWithoutATrailIsReadAndSoIsOneOverALongerOne` |
| a minority is served; receipts count after the proof (two changes) | `OtherLogsReceiptsTest.aMinorityWithThemIsServedAndAMajorityStopsTheLog` |
| only a node in touch passes on its proof | `ClusterTimeTest.onlyANodeInTouchWithTheLogPassesOnItsProof` |
| an assumed time is dropped | `ClusterTimeTest.theVotersWordIsEnoughOnlyUntilARestoreNamesSwitches` |
| a proof takes a quorum; each switch counts once (two changes) | `ClusterTimeTest.aProofTakesMostOfAllSwitches` |
| a start has no proof | `ClusterTimeTest.afterAPowerCutThereIsNoProofUntilAProcessBringsOne` |
| a forced start, and a restore through the API, keep the switches (two changes) | `SavedStateFaultsTest.theCountOfSwitchesOutlastsASnapshotAForcedStartAndARestore` |
| `coordinator restore` keeps them too | **not that test**, which never restored in that way. It does now |
| the limit on all alert rules | `AlertRuleLimitsTest` |
| retiring every switch ends the wait | `WrongClocksTest.retiringEverySwitchEndsTheWaitThoughSpareIdsAreEnrolled` |

The tests on real processes were not tried: those in `HistoriesIT`, `LateSwitchesIT`, `WrongClocksIT` and `CombinedFaultsIT`.
