# Tests that changed with the fixes after `0f1b7579`

Models that had not written the changes read them, and compared each test with its former self. They ran few of them.

| test | change | verdict |
| --- | --- | --- |
| `LogDiskTest.aBadEntryInTheOpenSegmentOnlyMakesTheDiskOld` | It demanded L-102. Its successors try every bit and every length | stricter |
| `MovedVoterIT`, `VotersDisksTest` | Each had an assertion that demanded a bug: PF-302 and PF-307 | as strict |
| `OverbookingTest` | The least threshold must now be refused (S-105) | as strict |
| `SwitchPortIT`, `RollingChangesIT` | The wire's new number | as strict |
| the tests of limits on input | Those that demanded a wrong count now demand the right one, and are marked where the bug is open (K-63) | stricter |
| the tests of alerts, commands and the console | Fixtures, and more assertions. `AlertDeliveryTest` ignores empty requests | as strict |
| `LongTimeoutsTest` | Its router is given `sampling_rate`. The case without it is marked (K-45) | as strict |

Several were found weaker at first, and were sent back to their authors: three system tests that had been given `export_delay_ms`, `steadyTrafficInBatchesOrTrafficInBursts`, `ExportGapsTest`, `JudgedCollector`, one case of I-109, and one of `RevokedSwitchTest`.
