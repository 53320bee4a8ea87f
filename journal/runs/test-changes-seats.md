# Tests of `consensus` that changed with fixed seats

[The design](../recovery-with-seats.md) withdrew crash records, changes of voters, joining without an order, and the defences against liars. Unless another is named, the commit is `4f5681a2`.
`Node.kill` now leaves the mark, and `Node.powerOff` deletes it. Tests that killed nodes in order to cause a roll call now power them off. `RandomFaultsIT` runs its same seed both ways.

## Restated

| was | is | why |
| --- | --- | --- |
| `RecoveryIT.aSurvivorSpeaksForTheDead` | `processesThatOnlyRestartGoOnBesideADeadVoter` | Renamed. The same steps pass by marks. |
| `RecoveryIT.onlyAnOperatorCanAccept…` | the same | `recover` is offline, and must give a new id. |
| `RecoveryIT.aBackupFormsANewClusterThatOldDisksJoin` | `…JoinOnlyOnAnOrder` | The old disks must keep their log until told. |
| `CombinedFaultsIT.aNodeThatMissedAForcedStart…` | the same | The others join by order. |
| `CombinedFaultsIT.aStrayDiskTakesOverNothingWhenAllStart` | `ClustersIT.aStrayDiskTakesOverNeither…` | The same, and an empty disk is tempted too. |
| `CombinedFaultsIT.aNonVotersStaleCrashRecord…`, `HistoriesIT.oneOfFiveVotersStaleCrashRecord…` | `aNonVoterThatWasAwayVouchesForNoVoter`, `aVoterThatWasAwayVouchesForNoOtherOfFiveVoters` | The same faults. They wait for the stated reason in place of sleeping, and assert that nothing is saved. |
| `CombinedFaultsIT.aVoterIsReplaced…`, `UnderLoadIT.everyVoterIsReplaced…` | the same | The new machine takes the old one's seat. |
| `MembershipIT.replacesTheLeaderAndChangesRoles` | `replacesTheLeadersMachineAndThatOfANonVoter` | Roles no longer change. Nothing now checks that a listener's timer ends before a promotion. |
| `MembershipIT.aVoterWhoseRemovalSpanned…` | `aNonVoterWhoseRemovalSpanned…` | Only non-voters are removed. |
| `MovedVoterIT.anOldMachineMakesNoMajorityWithAVoterThatMissedTheMove` (L-32) | the same, and passing | The old machine must say that it is replaced, and nothing may be lost. |
| `MovedVoterIT.itsOldMachineSaysWhy…`, `theOthersJoinAHistory…`, `butSuchAHistory…`; `LaterHistoriesTest` | `itsOldMachineSaysWhyItWaits…`, `ClustersIT.aStartThatIsForcedAtAReplacedAddress…` | A forced start is never ignored, takes over nothing, and is joined by order. |
| `HistoriesIT.aMajorityThatMissedAForcedStart…` | `ClustersIT.aMajorityThatMissed…` | It now does go on, under its own id. |
| `HistoriesIT.disksWithoutALineage…`, `LogDiskTest.itsLineageIsRead…` | `UpgradeIT`, and three conversions in `LogDiskTest` | The id is derived at the upgrade. |
| `HistoriesIT`'s revoked node that is forced, misleads an old or empty disk, or gets a new certificate; its voters that miss new certificates; `HonestVotersTest` | `RevokedIT`, `SeededFaultsTest` | A revoked voter keeps its seat. No code gives up a log on another node's word. |
| `RemovedVotersIT` | `FixedSeatsIT`'s two tests of L-25, and `aFileThatNamesOtherVoters…` | Removed voters are now replaced machines, and files prove nothing. |
| `PartedLogsIT`'s three sole voters from before growth (L-27) | `FixedSeatsIT.anImageFromBeforeGrowth…`, `PartedLogsIT.aSoleVoterWhoseMachineRemembers…` | Growth gives a new id. The old image serves under the old one, and is not stopped. |
| `UnfinishedChangeTest` | `FixedSeatsIT`'s tests of L-48 and L-49 | Voters never change. |
| `ProxyIT.theEndOfAProxyThatKeepsPortsIsNotTakenForACrash…` | the same, with default settings | The option is gone. |
| `RestoredMachineIT.aMachineThatIsPutBack…` | the same, and one without a hypervisor's counter | The later life now keeps the run, as a real machine would. |
| `RestoredMachineIT.…KeepsTheCrashRecord…` | `aMarkFromBeforeTheMachineWasLoadedIsNoMark` | Beside a dead voter, such a machine now waits. |
| `RejoinPolicyTest`, `UnseenFaultsTest`, `ReplacedMachineTest`, `MoveBackTest`, `RecoveryModel` | `RollCallTest`, `SeatsTest`, `TwoPollsTest`, `ScriptedFaultsTest`, `SeededFaultsTest` (`54fc3647`) | They tested deleted classes. |
| `VotePolicyTest.allVotesOfATerm…` | `noVoteCountsOnceASeatHasChangedHands…` | Runs replace the window. |
| `LinksTest.givingUpOnAConnection…`, `aClosedPortIsToldFromSilence` | four tests of runs and clusters on the links | Neither sign is read any more. |
| `LogDigestTest`, `UpgradedReplicaTest`, `ReceivedSnapshotTest`, `MembershipChangesTest` | the same classes | They compare trails, not anchors, and change only non-voters. |

Where a test gave a write 10 s or 30 s to be refused, it now waits until the node states why it takes no part, and gives the write 2 s.

## Deleted, with nothing in their place

These need a coordinator that forges entries, which is limit D: `HistoriesIT.norDoesWhatItTellsOneThatWasPaused`, `norDoEntriesThatItGivesOneThatKeptRunning` and `evenIfTheyAreFewerThanTheSavedOnes`, and the forgeries in `RejoinPolicyTest`.
These guarded against `Reliance` itself: `aRetiredNonVoterCostsNoNodeItsLog` and `twoNodesDoNotGiveUpTheirLogsOnEachOthersWord`.

## Corrections to the new `SeededFaultsTest`, after it failed

- **Two seats, seed 88.** One disk was empty and the other displaced, so the cluster rightly waited. The test excuses that, but looked for "has been replaced" only in the displaced node's own words. It now reads every node's.
- **Two seats, seed 200, lost data** (`5fd9157d`). A replaced machine ran on, cut off, and the only other seat lost its disk and mark. Every disk that answered was older or empty, which is limit A. As in the model, faults now leave one disk that knows of the replacement.

Its three other failures were the system's, and [were fixed there](../recovery-with-seats.md#where-the-rules-were-mended).
