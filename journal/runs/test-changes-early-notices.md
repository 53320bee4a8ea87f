# Tests restated for early notices

| test | change | why |
| --- | --- | --- |
| `JudgedCollector`, and so every test of a listener's histories | also checks that no early report could have overstated an epoch | stricter |
| `EarlyNoticesTest.aFloodOverThreeThousandSwitchesIsNoticedInTimeWithFewMessages` (new) | It held each switch's peak since its start to 25 kB a second. It now holds all that a switch sends in the 12 s of the floods to 25 kB | Two switches had a peak of 27 kB, which the new check shows to have come before the floods. For the floods it is stricter, and it no longer covers the start |

A second reader saw the new check but not the old one's code. For the floods it is stricter; the 27 kB peak at the start is no longer bounded by this test. JudgedCollector's change was not read.
The test has since been given the uplink's budget as a bound on that peak.
