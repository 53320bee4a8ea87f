# Tests of flow exports that were restated or deleted

| old test | now | why |
| --- | --- | --- |
| `ExportGapsTest.andAlsoIfTheyAreNot` (I-5) | `FlowExportLimitsTest.aLineCardThatWasNeverHeardOrCountedLooksLikeNone` | It expected what no receiver can know. The new test shows two histories with equal bytes and times |
| `ExportGapsTest.aTimeoutThatIsRaisedWithoutAWordDoesNotHideAFlow` (K-2) | `aFlowThatARaisedTimeoutStillHoldsLooksLikeNoFlow` | the same |
| `FlowFieldsTest.laterFragmentsAreNotCountedUnderTheirFirstOnesPorts` (I-27) | `aLaterFragmentUnderItsFirstOnesPortsLooksLikeAWholePacket` | the same |
| `FlowFieldsTest.anyExportersUdpThatWasCutOffHasUnknownPorts` (I-27) | `udpThatTheExporterGaveUpOnLooksLikeALaterFragment` | the same |
| `NetflowClockTest.aRouterThatAlwaysExportsEarlyOverASlowPathIsPlacedRightly` (I-30) | `aPathThatIsAlwaysSlowLooksLikeALaterBoot` | the same |
| `ExportedCountsTest.anUnsampledMonitorIsNeverScaled` (I-32) | `anUnsampledMonitorThatNothingSetsApartLooksSampled` | the same |
| `ExportedCountsTest.softflowdsBytesAreThoseOfTheIpPackets` (I-35) | `countedPaddingLooksLikeALongerPacket` | the same |
| `ExportedCountsTest.aDualStackRouterThatExportsNetflowV5IsNotTakenToBeWhole` (I-34) | same name | It now requires `missing`, with the line to add. Other tests of v5 promise `families: [ipv4]` |
| `ExportedCountsTest.edgeTrafficWhoseInterfaceIsSometimesUnknownIsNotLeftOut` (I-37) | same name | It allowed `missing` or all 5 packets. It now requires 2 counted and the other 3 in the bound |
| `LocalProbesTest`, and `LiveSourcesIT.aLocalProbeThatIsHeldUpUntilItsBufferOverflowsSpoilsItsEpochs` | deleted | Local probes are no longer inspected. `capture://` replaces them, and counts its own drops |
| `ExportGapsTest`: `aSilenceOfAProbeThatIsSeenWaitingCostsNothing`, `oneForPartOfWhichItIsNotStillDoes`, `andSoDoesOneThatHidesAHoldUpBesideIt`, `soDoesOneWhoseEpochHasCountedABurstThatMayBeOfTheOneBefore`, `aBurstThatMayBeOfAnExcusedEpochIsInItsBound` | deleted | They tested when that inspection excuses a silence |
