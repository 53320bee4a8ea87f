# Tests that changed with the switch's own capture

Most changed in `8b2a2e47`; those marked * in `a6fe33a5`. Old names are in `PipeGapsTest` unless a class is given.

## Marked tests

| old | new | why |
| --- | --- | --- |
| `dropsThatAreDeclaredOnlyAtTheEndSpoilTheirEpoch` (I-9) | `LiveCaptureRulesTest.dropsThatAreDeclaredOnlyAtTheEndComeBeforeTheSeal` | The same assertion, that the epoch is not sealed first. The drops must then be in the bound |
| `aPacketThatLeftWithoutAFlagIsNotCountedAsEntering` (I-40) | `LiveCaptureRulesTest.aPacketWithoutADirectionIsRefusedAndNotCounted` | The source now stops, so the old test would wait for a record for ever |
| `soDoesTheFirstFlowThatWasHeldBack` (I-29) | `PipedExportsTest.theFirstFlowThatWasHeldBackIsInItsEpochs`, `withoutAStatedDelayItStopsAtItsFirstMessageWithTheLineToAdd` | The source must state its delay. The count is checked too |
| `norDoesTheFirstOneThatIsASecondLate` (I-16) | `PipeLimitsTest.aFirstStragglerLooksLikeNoPacketUntilItComesAndThenGuardsLaterEpochs`* | a limit: two histories |
| `dropsBeforeAWriterThatKeepsUpSpoilTheirEpoch` (I-20) | `PipeLimitsTest.dropsBeforeAWriterThatKeepsUpLookLikeLessTraffic`* | the same |
| `andSoIsOneThatNeverHas` (I-20) | `LiveCaptureRulesTest.firstDropsThatADriverCountsAfterTheSealLookLikeNoneAndThenGuardLaterEpochs`* | the same |
| `ExportGapsTest.packetsThatAProbeLosesBetweenTwoExportsSpoilTheirEpochs`, `framesThatAProbeSkipsSpoilTheirEpochs` (I-18) | `FlowExportLimitsTest.packetsThatAProbeDropsOrSkipsUncountedLookLikeLessTraffic`* | the same |
| `ExportedCountsTest.twoMergedPacketsAreNotCountedAsOne` (I-36) | `twoSegmentsThatWereMergedLookLikeAJumboFrame`*, in both classes of limits | the same |

## A counted loss now widens the bound, and spoils nothing

Each new test asserts the size of the loss. All but the last are in `LiveCaptureRulesTest`, and take a card's counts from pcapng, and not from files like those of `/proc`.

| old | new |
| --- | --- |
| `dropsThatTheCaptureDeclaresSpoilTheirEpoch` | `soDoTheDropsThatAPacketDeclares` |
| `dropsInAStatisticsBlockSpoilTheOpenEpoch`, `anEpochWaitsForTheDropsOfACaptureThatCountsThemRegularly`, `andIsWholeIfThereWereNone` | `anEpochWaitsForStatisticsAndTheirDropsWidenItsBound`, `statisticsAloneShowAnIdleLink` |
| `dropsAtALocalCapturesCardSpoilTheirEpochs`, `soDoThoseThatItsDriverCountsJustAfterTheClose` | `dropsThatACardsDriverCountsJustAfterTheCloseWidenTheBound`, and `DropBoundsTest` |
| `aCardThatHasJustDroppedIsGivenTimeToCount`, `aCardThatDropsEveryHalfMinuteIsGivenTimeToCount` | the same names and times |
| `oneDropCostsItsOwnEpochAndTheFirstAnswerOfOneMore` | `oneDropWidensItsOwnEpochAndDelaysFewOthers` |
| `longHeadersCostOnlyTheFieldsThatWereCutOff` | the same name and cases; the fields are now those of a counted loss |

## A local tcpdump or dumpcap is now refused

| old | new |
| --- | --- |
| `LiveSourcesIT.aTcpdumpThatWaitsForPacketsShowsAQuietLinkAndOneThatIsStoppedDoesNot`, `aLocalDumpcapsBufferIsSeen`; `theWriterIsLookedForAgainAfterARestart` | `LiveSourcesIT.aCaptureOnThisHostIsRefusedWithTheLineToSet`, `CaptureIT.anIdleLinkIsProvenIdle` |
| `norIsOneThatTheWritersSmallerBufferMayNotHold`, `norIsOneThatLastsAMoment`, `dumpcapsBufferCanBeFullWithFewFrames`, `framesThatLeaveCanFillTheBufferOfAWriterThatIsHeldUp`, `soManyCostNothingIfItKeepsUp` | `CaptureIT.whatFullRingsDropIsCountedExactlyAndKeepsTheSwitch` |
| `dropsAtTheCardBeneathAVlanCountToo` | Less strict: `CaptureIT.refusesCardsThatCannotGiveRightCounts` shows that the cards beneath a bridge are found, but a virtual one cannot be made to miss packets |
| `aLateRecordThatIsDroppedSpoilsItsOwnEpoch`, `LiveSourcesIT.aPipeIsCompleteOnlyWhileItsCaptureRuns` | The same assertions. A frame without IP passes the close, where an idle writer did |

The pcapng packets of the other tests in `PipeGapsTest` gained the flag "inbound".

## IPFIX in a pipe now goes through the collector

The new tests are in `PipedExportsTest`.

| old | new |
| --- | --- |
| `ipfixRecordsThatWereLostBeforeThePipeSpoilTheirEpoch`, `anEpochWaitsForTheNextNumberOfEveryDomain` | `recordsThatWereLostBeforeThePipeSpoilTheirEpoch` |
| `aDomainThatFallsSilentInAPipeIsNotTakenToBeIdle` | `aDomainThatFallsSilentIsNotTakenToBeIdle` |
| `liveIpfixThatOnlyAListenerCanCountSpoilsItsEpoch`, `soDoesARateInOptions` | `anEpochIsRightOrIncomplete`, `aRateInOptionsIsHeeded`. A flow that spans a close is now split |
| `aReplayOfIpfixIsTakenAtFaceValue`, `icmpInLiveIpfixHasNoPorts`, `aLiveFlowWithADurationDoesNotShowItsPacketsFlags` | `aReplayIsTakenAtFaceValue`, `icmpHasNoPorts`, `onlyAFlowWithADurationHidesItsPacketsFlags` |
| `aWriterThatDoesNotNumberItsRecordsShowsNoGap` | None. Such a writer is now `missing`, as at a listener |

`AwkwardInputIT` and the lab's live feed state `sampling_rate: 1` for their pipes. The feed also states a delay and no active timeout, and repeats its templates while it is idle.
In `lab/promises/live_input.py`, tcpdump writes through `cat` as a remote one would, so its traffic goes on for 2 s after the last epoch. Its pcapng has flags and statistics, and late drops are declared before the writer would be refused.
