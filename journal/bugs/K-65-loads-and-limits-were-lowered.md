# K-65. Loads and limits of several tests were lowered

**Open.** While all coordinators stand still half of the time, for up to 600 ms each, about one simulated epoch in 250 is up to 0.4 s late.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

## Cause

Tests were changed with the product, or after they failed.

## Fix

The old loads and limits are back.

| what was eased | the restored test | now |
| --- | --- | --- |
| a load of 1.03 uplinks, for 1.1 | `PairThrottleTest.allSpareRoomAfterTheCloseIsUsedBeyondTheEnvelope` | passes: until some count is degraded, all may use the whole second after the close |
| four halvings, for three | `PairThrottleTest.aSurgeAfterABacklogIsHalvedAtMostThreeTimes` | passes: degraded counts keep half of their part of the uplink, for a third |
| tasks of 110 ms, for 184 | `ShortOfProcessorsTest.verySlowMergesReviseASecondPausedSwitchInTime` | passes: see below |
| a deadline of 3.6 s, for 3 s | `KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsAreNeverLate` | marked: 3 of 100 seeds are late, for 27 before [the model of the log was corrected](K-64-simulations-pass-by-their-seed.md) |
| half of the coordinators' capacity, for what is left of it | `TunerTest.theRestOfAnEpochGetsOnlyTheRoomThatIsLeft` | marked: 6.2 parts, where 4 are left |
| 10 samples, for 1,000 | `InsideEnvelopeTest.aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked` | see [Q-9](Q-9-fallen-traffic-is-degraded.md) |

**The late revisions were not for lack of time.** `Workers` probes idle threads with empty tasks, which ranked above a revision's scans. Where a thread took long to wake, each one that did found a newer probe.
One merge of 1.3 s took 14.8 s. Probes now rank last.

**No design keeps the deadline under every such order of stalls.** A commit passes the proposer, the leader, a follower, the leader and the reader. Each may stand still for 600 ms as it comes, which is the whole 3 s. In seed 97 a commit took 1.4 s.

**The tuner's two tests contradict each other,** on the same input. The older limits all reports of an epoch, and the newer those below the cut, which are all that a merge reads. Meeting the older would degrade answers further, and no promise asks for it.

`c389ed96` is not undone. It lets `LastResortTest` accept held answers at the cutoff as well as at the last resort. The cutoff is the earlier, and the test still holds every answer to the deadline.

## Test

Those of the table, and `WorkersTest.probesOfIdleWorkersDoNotTakeTheTurnOfARevision`. A test in `OutdatedReportsTest` that overfills an uplink now takes 45,000 pairs to do so, for 30,000. A merge that `LastResortTest` needs to be hopeless now takes tasks of 470 ms, since with 400 it mostly ends in time.
Both of its tests run with 400 ms again too. Every answer is on time and true. With three coordinators none then needs the last resort, so its use is demanded of the two clusters together.

## Cost

A switch that is a little beyond its envelopes may seal 1.06 s after the close, as one inside them may, and not 0.3 s. With degraded counts it may have 30 kB more to send.
In one run each of `lab study storm` on `wide`, it made no difference to the first epoch: 457 answers were `ok`, and the last seal took 1.05 s.

## With the standing merge and one change for a pause

At `fa4f70af`, one of seeds 1 to 100 has a late epoch, where three had. It is seed 33, by 242 ms. The shorter merge and [the view's changes](../one-change-for-a-pause.md) were not measured apart.
