# Tests that changed with the checks of sFlow

[The design](../sflow-checks.md) says why. sFlow's tests moved from `ExportGapsTest` to `SflowHoldUpsTest` unchanged, except for these. The new ones are in `SflowTwinHistoriesTest` unless a class is named.

| old | new | why |
| --- | --- | --- |
| Passing: `aBatchThatSlipsOverACloseMakesNoEpochWrong`, `batchesThatDriftOverACloseCostOnlyThatEpoch`, `aBatchThatComesJustBeforeACloseForOnceCostsOnlyItsTwoEpochs`, `aShortPauseDoesNotHideTheBatchThatSlipsAfterIt`, `countersDoNotHideABatchTooMany`, `countersDoNotHideABatchThatSlips`, `norDoTheyAfterAShortPause` | `steadyTrafficInBatchesOrTrafficInBursts`, `batchesHeldBehindEmptyDatagramsOrTrafficInBursts` | They demanded `missing`, or a wider bound, for datagrams that a prompt and healthy agent also sends. A sample now belongs to its arrival. Their "counters" were datagrams with no counter in them |
| Marked I-19: `evenABatchThatIsSmallMakesNoEpochWrong`, `irregularBatchesMakeNoEpochWrong`, `aCloseInsideABatchMakesNoEpochWrong`, `aShortBatchAndThenALongOneMakeNoEpochWrong`, `trafficThatBeginsBetweenTwoBatchesIsInItsOwnEpoch`, `countersDoNotHideTwoBatchesThatSlip` | the same two, and `SflowPortCountersTest.countersShowSamplesThatAreHeldOverAClose` | Twins, unless real counters show the hold |
| Marked I-19: `samplesThatAreSteadilyLateAreInTheirOwnEpochs` | `aLongPathOrAnAgentThatStartedLater` | Twins |
| Marked I-28, in `SflowCollectorTest`: `aPacketThatLeavesByItsInputPortIsNotCountedTwice`, `aPacketBetweenTwoBundlesIsNotCountedTwice` | `aPacketThatTurnsRoundOrCrossesBundlesOrTwoThatEnter`, `SflowPortCountersTest.packetsThatAreSampledTwiceKeepTheSwitchOut`, `SflowCollectorTest.aPacketThatTurnsRoundAtAPortWhichSamplesBothWaysIsInTheBound` | Twins without counters, and caught with them |
| Marked: `aPacketWhoseInputIsNotKnownOnEgressIsNotCountedTwice` | `anInputThatIsForgottenOnEgressOrTheDevicesOwnPacket` | Twins |
| Marked: `samplingThatHasMovedIsNoticedAtOnce` | `samplingThatHasJustMovedToAMemberOrAPacketThatIsCopied` | Twins |
| Marked: `anEdgePortThatIsNotSampledAtAllIsNotLeftOutUnseen` | `anEdgePortWithNeitherSamplerNorPollingOrAQuietOne`, `SflowPortCountersTest.anEdgePortThatIsNotSampledAtAllKeepsTheSwitchOutAndIsNamed` | Twins without counters, and caught with them |
| Marked: `aRouterThatNamesTheBundleOnIngressAndItsMemberOnEgressIsCounted`; passing: `aSampleThatNamesAnotherInputDoesNotShowThatItsPortSamplesIngress` | `SflowCollectorTest.samplesThatFitTwoDifferentCountsSpoilTheirEpoch` | Samples of that form stand for one packet in the first and for two in the second, so only `missing` is never wrong |
| `aSampleFromEgressSpoilsItsEpochUnlessTheEdgeIsNamed`, row `9, 7, false` | `…UnlessItsInputIsKnownToBeSampled`, rows `9, 7, true` and `9, 5, false` | A router that samples both ways is healthy, and is now counted once |

`ClockStepTest.aSealWaitsUntilItsEpochIsSettled` and `FrameTest` only gained checks of the loss in a seal.
