# K-65. Loads and limits of several tests were lowered

**Open.** Amid stalls of all coordinators an answer can miss its deadline, and distinct counts beyond their envelopes are thinned more than they once were.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

## Cause

Tests were changed with the product, or after they failed.

## Fix

The old loads and limits are back, beside the eased tests, which still guard what the product does achieve. The product meets none of them, so each is marked as expected to fail.

| what was eased | the marked test | what it gets |
| --- | --- | --- |
| a deadline of 3.6 s, for 3 s | `KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsAreNeverLate` | 9 of 30 seeds are late, by up to 698 ms |
| a load of 1.03 uplinks, for 1.1 | `PairThrottleTest.allSpareRoomAfterTheCloseIsUsedBeyondTheEnvelope` | counts are thinned |
| four halvings, for three | `PairThrottleTest.aSurgeAfterABacklogIsHalvedAtMostThreeTimes` | 3.6 halvings |
| half of the coordinators' capacity, for what is left of it | `TunerTest.theRestOfAnEpochGetsOnlyTheRoomThatIsLeft` | 6.2 parts, where 4 are left |
| 10 samples, for 1,000 | `InsideEnvelopeTest.aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked`, marked for [Q-9](Q-9-fallen-traffic-is-degraded.md) | an epsilon of 1.37, for 0.4 |
| tasks of 110 ms, for 184 | `ShortOfProcessorsTest.verySlowMergesReviseASecondPausedSwitchInTime`, already marked for [R-10](R-10-cold-switches-starve-coordinators.md) | late revisions |

`c389ed96` is not undone. It lets `LastResortTest` accept held answers at the cutoff as well as at the last resort. The cutoff is the earlier, and the test still holds every answer to the deadline.

## Test

Those of the table. The 3.6 s test is now named `coordinatorsThatAreAllShortOfProcessorsAreAtMost600MsLate`.
