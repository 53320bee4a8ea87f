# Tests restated for new clusters

[The design](../new-clusters.md) withdraws joining without an order, changing voters in place, counting a start back, and the defences against coordinators that lie.

| was | is | why |
| --- | --- | --- |
| `HistoriesIT.aForcedStartGivesNoId…` | the same, with `join`. It also checks the answers' id, and that a client and its stream do not follow | joining needs an order |
| `theSwitchesKeepASlowClock…` | the same, with one voter in the file, whose clock is then put right | a cluster does not begin while its voters and switches disagree |
| `andAnswersGoOnOnceTheOthersOutvoteThatClock`, `asTheyDoAfterAFastOne` | `answersGoOnWhenTheOthersOutvoteTheFoundersClock` | as above. It checks the first epoch that begins 2.5 s after the switches are connected, and not the present one, since switches start over in a new cluster |
| `aBackupThatASoleFastClockRestored…` | `aBackupThatASoleFastClockRestoresBeginsOnceThatIsPutRight` | stricter: no reply names an epoch while the clock is fast, even with the switches away |
| `aRevokedCoordinatorTakesOverNothing…` | the same. The honest ones and the switches restart while only the thief serves | It no longer deletes the file `revoked` or empties a disk beside the thief: a node that has not heard is promised nothing, and with the third seat revoked an empty disk waits |
| `RunbookIT.aQueryOutlives…` | `aQueryOutlivesAForcedStartAndTwoRestoresAndNoRevokedTokenReturns`, `threeVotersBecomeOneAndThreeAgain…` | a voter leaves by a resize |
| `ReplaceVoterIT.changesThatMustWait…` | `aNewMachineTakesADeadVotersSeat…` | those changes are refused now. Every epoch must be whole, where three were |
| `CoordinatorTest.aTokenStaysRevoked…` | in `RunbookIT` | it needs no other disk now |
| `aCoordinatorThatTheSnapshotLacks…`, `aSnapshotThatHoldsNoCluster…` | the same, and `whatCannotFoundAClusterIsRefused…` | offline commands |
| `StartConfirmationTest`: fast and slow clocks, lists, cancels, pending queries | `NewClusterTest` | the same outcomes, by `Begin` |
| its cases on notes, boots, medians, ties, held-up confirmations and changes before the confirmation | deleted; `SuccessionTest.nothingChangesBeforeBegin…`, `HistoriesIT.aRebootJustAfter…` | nothing is saved before `Begin`, and the cluster's time has its own tests |
| `norIfTheyWentBackToo` (marked, L-5), `aLateReportIsRevisedAcrossAForcedStart` (marked, K-11) | `anEpochThatIsPublishedAgain…IsAnotherClusters`, `onlyTheClusterThatPublishedAnAnswerRevisesIt` | **not fixed**: contained under another id |
| `AlertsTest.aRuleThatIsRestoredByAFastClock…` | the same, by the offline restore | the API's restore has only the cluster's time |
| `StreamsTest`: two cases of a stream that is open during a forced start | streams that resume after it | the process is stopped for it |
| `SavedStateFaultsTest`: eleven cases of scanned and carried revocations, two of them marked | `SuccessionTest.tokensThatWereRevoked…`, `aSuspendedTokenCanBeEnabled…` | stricter: no old token works |
| `whatASlowClockLeftOpen…`, `aHistoryThatIsBegunOnAnUnformedState…`, `aCoordinatorThatBeginsAHistory…` | deleted | no query precedes `Begin`; an unformed state is refused; the members are the file's |
| `KnownRevocationsTest`, `RevocationCheckingDialerTest` | `KnownRevocationsTest` | one coordinator's word counts. The cases of a lying witness are withdrawn, and an unwritable file stops the start |
| `CoordinatorConfigTest.crashesAreObserved…` | `aFileThatSetsObserveCrashesStillLoads` | the setting has no effect |
| `lab/promises`: `restore`, `forced-start`, `revoked-coordinator`, `members`, `*-forced-start` | the same names | they enable the token, found a cluster of one, and replace machines in their seats. `slow-forced-start` resumes the switches before it waits for readiness, which now needs their clocks |
