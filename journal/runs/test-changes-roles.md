# Tests restated with restores and placement

| test | change | why |
| --- | --- | --- |
| `NewClusterTest.aBackupThatASoleFastClockRestoresThroughTheApiBeginsOnceThatIsPutRight` | Its node is made the leader. The assertion is the same. | The fake log named an absent node as leader, so the sole voter could give no command. |
| `PlacementTest.aLostCoordinatorsSwitchesAreSpreadEvenlyOverTheOthers` | Exact evenness is asserted for ids below 128, on up to 11 aggregators. | Higher ids are now [hashed](../roles.md). `soAreThoseOfALargeFleetButForChance` covers them. |
