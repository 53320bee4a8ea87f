# Tests that changed with the rules for time and for full disks

| test | change | why |
| --- | --- | --- |
| `ReportNodeFixture`, `LongAbsenceTest` | The nodes start 5 s earlier. Every later step is at the same time, with the same assertions. | Nodes that have heard under half of the switches now close nothing in their first 5 s. These tests began 1.5 s before a close, and are not about a start. |
| `OutagesTest.twoFastVotersThatBothRunDoNotMoveTheTime` | No longer expected to fail. | L-46 |
| `ClockStepTest.norWithOneThatUnevenWaysHide` | Now `unevenWaysHideNoWrongClock`, and no longer expected to fail. | S-11 |
| `ClockStepTest.aLiveSourceContributesOnlyWhileItsClockAgreesWithTheCluster`, `norDoesItWithAClockThatIsOnlyALittleWorseThanAllowed` | The first keeps its limits, over a round trip of 4 ms. Over the former 120 ms, `overTheLongestRoundTripItsClockMustBeNearer` still refuses 260 and -450 ms, but demands a contribution at 190 ms and no longer at 250. | **This is weaker, on purpose.** The old case and the marked one gave the switch the same kind of evidence and demanded opposite outcomes. A wrong answer is the worse of the two. |
| `RetentionTest.aDiskThatIsAboutToFillKeepsRoomForNewAnswers`, `theDefaultLimitLeavesTheHourWhileTheDiskHasRoom`, `answersLastTheHourOnADiskThatIsTooSmallForThem` | Now `answersLastTheirRetentionOnADiskThatIsTooSmallForThem`, which demands the whole retention. | The first demanded K-1's loss, and the second allowed part of it. |
| `RetentionTest.admissionIsToldWhatHalfOfTheDiskKeepsForTheHour`, `spareKeysAreLimitedOnlyWhileRecentAnswersFillTheStore`, `orWhileDroppingOldOnesDoesNotStopItsGrowth` | Now `admissionIsToldWhatHalfOfTheDiskKeepsForTheRetention` and `spareKeysAreLimitedOnceTheStoreTakesAQuarterOfTheDisk`. | No old answer can be dropped to make room. |
| `ShortOfProcessorsTest.soIsItWhileTheDiskIsFilling` | No longer expected to fail. | The gap of 4.5 s between revisions is gone. |
| `UnusualOrdersTest.aDiskThatIsFillingGetsFewerRevisionsAndEachIsStillInTime` | Now `aDiskThatLimitsSpareKeysDelaysNoRevision`. It keeps its deadlines, and no longer limits the number of revisions. | The same. `OutagesTest.revisionsWaitForRoomOnMostDisksBeforeFirstAnswersDo` tests what replaced that gap. |
