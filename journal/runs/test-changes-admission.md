# Tests that changed with the refit of admission

[The refit](../admission-refit.md) has the reasons for the changes of behaviour. Names are in `AdmissionPolicyTest` unless a class is given.

## Expensive distinct counts no longer fill a budget (`b9b455ad`)

| test | change | why |
| --- | --- | --- |
| `Readmission`, the check in `ScenariosIT` | None, in the end | For a while it counted a 422's `kept_for_cheaper` as room. [A second reader](second-reading-admission.md) found that weaker, so it is as it was. It passed 177 of 177 histories in virtual time |
| `EnvelopeIT`, and four tests that fill the network before a storm or an edit | They go on with counts of 4 and 16 times the threshold | One size of count now fills half of a budget, so the storm would have overloaded nothing. `EnvelopeIT` also submits until a 422, and no longer asks `explain` first |
| `theSwitchesThemselvesTakeSomeOfTheCoordinatorsTime` | The same figure is `available + kept`. Since `3d1644f6` a switch costs 15,000 reports, and the rate is lowered to leave the same 20,000 | as above |
| `OverbookingTest.aCountIsChargedForTheWordsThatItsPairsAreDecodedInto` | A count's part of the uplink is at least its part of the planned words | The cap of 87% that it read is gone, and a word costs 1.11 bytes instead of 1. It implies the same bound |

## Refreshes and pauses (`71961b51`)

| test | change | why |
| --- | --- | --- |
| `RefreshScheduleTest.aRateThatWaversAddsOneRefreshToEachRoutineOne` | The second routine refresh is at 15 s, not 10 | Routine refreshes get a fortieth of a core, not a sixteenth |
| `StatsCoverageTest.aPictureFromBeforeAPauseIsNotWholeJustAfterIt` (Q-17) | Time jumps by 6 s with no look between. It is no longer marked | The old test looked every 100 ms during its pause, which a paused process cannot. The case of a cut, where it does look, is a new marked test |

## With the sample of address pairs

| test | change | why |
| --- | --- | --- |
| `ControlMessageSizeTest.theLargestStatisticsFit` | adds a fast link's 8 kB to the size | stricter |
| `CounterAuditTest` | `AddressPairSample.headers` is a table's keys | a row is part of a flow key with one 64-bit value, and that value's array is still counted |
| `LossyPairFilterTest`, `PairFilterPropertiesTest` | pass 0.25 or 0 for true or false | the same filters, under a new parameter |
| `StatsCoverageTest.aPictureFromBeforeACutIsNotUsedIfNoNewerOneComes` | no longer expected to fail | its text is unchanged |

A second reader judged all four as strict, and found no wrong answer or lost data. It ran nothing, and did not read the envelopes' arithmetic, the refit of `SumCost` or the recorder.

## With a reserve for each budget

| test | change | why |
| --- | --- | --- |
| `AdmissionPolicyTest`, `OverbookingTest`, `SurgeInsideEnvelopeTest`, `CrowdedSwitchTest` | 0 for false | the flag is now a set of bits |
| `PlanCodecTest` | draws nine bits, not one | stricter |
| `BatchesTest.aRetryGetsTheSameResultsAnywhereEvenAfterRoomIsFreed` | a repeated refusal must have its sentence | stricter: it was empty |

A second reader judged them as strict or stricter, by reading alone. It found that a query of format 2 which shared a measurement with a new one was counted against no reserve, which is fixed.
