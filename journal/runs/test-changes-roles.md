# Tests restated with restores, placement and batches

| test | change | why |
| --- | --- | --- |
| `NewClusterTest.aBackupThatASoleFastClockRestoresThroughTheApiBeginsOnceThatIsPutRight` | Its node is made the leader. The assertion is the same. | The fake log named an absent node as leader, so the sole voter could give no command. |
| `PlacementTest.aLostCoordinatorsSwitchesAreSpreadEvenlyOverTheOthers` | Exact evenness is asserted for ids below 128, on up to 11 aggregators. | Higher ids are now [hashed](../roles.md). `aLostCoordinatorsSwitchesInALargeFleetAreSpreadEvenlyButForChance` covers them. |
| `lab bench`, and so `ScenariosIT` and `RecordedLoadIT` | The mix is submitted as one [batch](../batches.md), and not by eight clients racing over all coordinators. Churn is still single requests. | That is how operators now submit many. A mix query's reply time is now its batch's. |
