# I-19. Packet samples are counted when they arrive

**Fixed.**

## How it showed

Found by an independent review of what the journal and the docs admitted, as part of K-2.

This was part of case 4 of [K-2](K-2-input-that-reads-too-low.md). Behind a queue that grew by an eighth of a second each second, complete epochs lacked 11% of their samples.

## Cause

An sFlow sample has no time. Its datagram has only the agent's uptime, which may count whole seconds, so a change of the delay was believed only at 1.5 s.

## Fix

However coarse an uptime is, it took each new value between two datagrams. `UptimeLag` compares the promptest of those moments in each second, and spoils the open epoch whenever the delay has changed by over the 250 ms that clocks are allowed.
A pause of under a second changes no second's promptest moment, and so costs nothing.
At first it took each uptime to be fresh. pmacct's is as old as its last burst, which is a second when traffic is light, so a recording of a healthy pmacct whose traffic rose and fell lost 4 epochs of 10. The moment is now sought from one burst earlier, and that recording loses none.

No fix exists for a delay that stays. An agent whose datagrams take 2 s gives the same bytes at the same times as a sound one that started 2 s later, with traffic 2 s later.
Correcting times by a change that was seen was considered. It would be wrong for good after an agent's uptime had stood still, which looks the same.

Nor has one been found for regular batches, which pmacct too sends, once a second, on a link with under about 600 packets a second. Declaring every batch that follows a close as lost in both epochs was tried, and took out an agent with 100 samples once a second.
A prompt agent sends the same datagrams when its traffic comes in bursts, and that one is healthy and must be in the answer.
That argument does not hold for a pmacct on the switch's own host, which can be [inspected](I-18-losses-inside-an-exporter.md), and is known to send batches. So the same rule was tried on the real one.
With a steady 300 packets a second, sampled 1 in 2, it was `missing` from 11 epochs of 11, and from none without the rule. The rule is therefore kept only for an epoch with [an excused silence](I-22-traffic-that-comes-and-goes.md).
pmacct moves at most one block of its capture, which is about 40 to 75 samples at the documented 1 in 16. With bursts of 500 packets just before a close, totals of 2,979 read as 2,400 to 2,720, in `degraded` answers whose intervals held.
What is left to try is a bound that allows for samples too many as well as too few, so that a batch need not be dropped. That changes the seal, the proof and admission, and cannot help an agent that samples 1 in 1.

[An independent tester](../runs/testing-the-fixes-for-bundles-and-probes.md) paused a real pmacct for about a second, and `ok` answers had 600 packets of steady traffic for 500, in one run of three. A batch that was due just before a close had come just after it.
A batch that follows a regular beat and slips over a close now goes into the bounds of both epochs. That tester also once saw a short batch and then a long one, both on time, on busy cores. Those are also the datagrams of traffic that falls and rises, and no fix was tried.
A tester of that rule had 7 of 15 pauses give wrong answers before it, and none after. Two short pauses 2 s apart, and batches just before or drifting over a close, still gave wrong ones.
An agent whose batches come up to 10 ms after each second is now `missing` from a sixth to nearly all of its epochs, at 1 in 1.

### A batch too many or too few

An epoch gets what flowed from the last batch before its start to the last batch before its close. If the batches have a beat, `BatchBeat` now compares how early those two came.
The epoch is spoilt if they differ by over 250 ms, and by more samples than three standard deviations of its sampling. Both closes must lie between batches, so the epoch in which a flood ends the batches still counts.

Simulated agents with 100 samples a second, at 1 in 1, gave these numbers in 400 epochs each. Wrong means off by over 5%.

| agent | wrong before | wrong after | `missing` before | `missing` after |
| --- | ---: | ---: | ---: | ---: |
| a batch each second | 0 | 0 | 0 | 0 |
| the same, within 13 ms of the closes | 59 | 0 | 6 | 65 |
| the same, with two short pauses every 20 s | 200 | 0 | 0 | 200 |
| the same, each up to 150 ms early or late | 63 | 53 | 9 | 19 |
| a batch every 1,010 ms | 20 | 0 | 0 | 20 |
| a batch every 600 ms | 133 | 0 | 0 | 133 |
| prompt, with 5 random samples a second | 0 | 0 | 12 | 13 |
| prompt, with all its traffic in bursts every 600 ms | 0 | 0 | 0 | 133 |

At 1 in 100 both rows of 600 ms are as they were before, since the error is within the sampling's. Prompt agents with counters each second, and one that floods took out of its batches, lost no further epoch.
Letting the rule for a batch that slips remember a beat was tried too, and left out. It left 18 wrong epochs after two pauses, and 17 with a drift.

An independent tester found that counter polling, which the guide recommends, turned this rule off: a datagram without samples broke the beat. Only datagrams with samples now make the beat.
Counters after a close let the epoch be sealed before the next batch comes. So the close is then taken to lie between batches if the last batch was short, and at most two beats before it.

That limit was at first a beat and a tenth. An independent tester showed that counters between a close and a late batch then hid the slip: `ok` answers had 400 and 600 packets for 500.
Widening it mended two of that tester's three cases. In the third the counters themselves seemed to be the late batch, and were not judged. They now are.
A longer hold-up looks like traffic that has stopped, and is left open.

The same tester found that a lone packet before a close is taken for an early batch, if counters come next, which costs a prompt agent two epochs.
Demanding that the last batch came at least three quarters of a beat after the one before was tried. It kept those epochs, but a slip that followed a short pause then gave a complete epoch that was 20% too low, so it was left out.

## Test

In `ExportGapsTest`, `aQueueThatGrowsSlowlyDoesNotThinTheSamplesOfAnEpoch`, `aSlowlyGrowingQueueDoesNotThinTheSamplesOfAnAgentThatCountsWholeSeconds` and `aQueueThatEmptiesSlowlyDoesNotAddToTheSamplesOfAnEpoch` fail without the fix.
`aPauseWithinAnEpochIsNoChangeOfTheWay` and `anUptimeThatIsCoarseOrDriftsOrWrapsOrStandsStillCostsNoEpoch` are their controls, and so is `anUptimeThatIsStalerWhenTrafficFallsCostsNoEpoch`, which failed at first. The real pmacct was in revision 0 of 15 epochs of 15, at 10,000 packets a second and at 300.
`aBatchThatSlipsOverACloseMakesNoEpochWrong` fails without the rule for a batch that slips.
`batchesThatDriftOverACloseCostOnlyThatEpoch`, `aBatchThatComesJustBeforeACloseForOnceCostsOnlyItsTwoEpochs` and `aShortPauseDoesNotHideTheBatchThatSlipsAfterIt` fail without `BatchBeat`. `aBatchThatIsSmallBesideTheSamplingErrorCostsNoEpoch` and `aFloodThatEndsTheBatchesCostsNoEpoch` are their controls.
On real processes, at a load average of about 100, a scripted agent with two pauses had 6 wrong `ok` answers of 12 before it, and a real pmacct had one. Neither had any after it. Without a fault both were in all 12 epochs, pmacct at 1 in 1 and at 1 in 16.
**A drifting agent was still wrong in that run,** with 444 and 464 packets for 500, because a close fell between the datagrams of one batch. Its next epoch then begins as a flood does, which must count, so that case was left open.
`LiveTrafficIT` and `RouterExportsIT` each failed once with this rule, at a load average of 170 on shared cores, and passed in a second run. The first lacked pmacct, whose switch had logged a stall, and the second logged a stall of its listener.
The rule is unlikely to be the cause, since it needs gaps of over 250 ms: pmacct's measured 108 to 135 ms at that test's rate, and the other agent sends no batches.
`countersDoNotHideABatchTooMany` fails if counters break the beat, and the two tests named `countersCostNoEpoch…` are its controls. On real processes, scripted agents with counters and a batch every 900 or 600 ms had been wrong in 12 and 4 epochs of 12, and are now `missing` from as many, and never wrong. One with a batch each second, a prompt one, and a real pmacct at 1 in 1 and 1 in 16 were in all 12.
`countersDoNotHideABatchThatSlips` and `norDoTheyAfterAShortPause` fail with the first limit. On real processes, the tester's three agents that slip are now `missing` from 4 epochs of 8, and never wrong. Two that do not slip, two prompt ones and a real pmacct were in all 8.
`countersDoNotHideTwoBatchesThatSlip`, `samplesThatAreSteadilyLateAreInTheirOwnEpochs`, `trafficThatBeginsBetweenTwoBatchesIsInItsOwnEpoch`, `irregularBatchesMakeNoEpochWrong`, `aCloseInsideABatchMakesNoEpochWrong`, `aShortBatchAndThenALongOneMakeNoEpochWrong` and `evenABatchThatIsSmallMakesNoEpochWrong` are marked as expected to fail.
[An independent tester of the final code](../runs/testing-the-final-code.md) reran the agents whose counters hid a slip, and none was wrong.

## Cost

An agent whose uptime strays by over 250 ms for more than a second is `missing` from that epoch. A change shows only once it is over 250 ms and two of the gaps between the agent's bursts.
A batch that slips over a close widens the bounds of two epochs, or keeps the switch out of them. That can happen to a healthy agent whose batches fall just at the closes.
An agent whose beat does not divide 5 s is `missing` from each epoch with a batch too many or too few, which at a fine sampling rate can be every epoch. So is a prompt agent whose whole traffic comes in such bursts, with or without counters, which is open in [I-22](I-22-traffic-that-comes-and-goes.md).
An agent with counters whose regular batches stop, one to two beats before a close, can be `missing` from that epoch.
A lone packet between a prompt agent's regular bursts can cost it two epochs. That too is open in I-22, and `aLonePacketBetweenRegularBurstsCostsNoEpoch` is marked as expected to fail.

## How it was closed

It is not fixed, but is now [a stated limit](../../docs/reference/input-limits.md#sflow): a sample belongs to its arrival unless something shows a hold-up. `SflowTwinHistoriesTest` gives a long path, and eight kinds of batches, the same bytes and times as a prompt agent's.
`BatchBeat` and the rule for a batch that slips took that prompt agent out, and [are deleted](../sflow-checks.md#a-samples-time-is-its-arrival). A hold that the uptime, a silence or the port counters show still costs its epochs.

## A slipped batch returned, and is caught again

Deleting the rule went too far. A real pmacct sends a batch every 1,000 ms, to within 8 ms. Paused for 1.2 s, it sent one 421 ms late, and where such a batch crossed a close, two `ok` answers had 80% and 120% of the truth. The broken period is a trace.
`BatchTimer` now learns a period from five equal intervals. An epoch waits for a batch that was due before its close, and if that comes off the period, its samples are in the bounds of both epochs, or keep the switch out of them.
An agent that keeps its period pays nothing, whether or not that divides 5 s. `SflowHoldUpsTest.aBatchThatSlipsOverACloseCostsItsTwoEpochs`, `aHarmlessSlipDoesNotHideTheNext` and `aFewSamplesThatSlipOverACloseAreInBothBounds` show it.

## The fix that stands

That a count cannot be known does not make it exact. Bounding only the batches of a learned period that is out of step left first, irregular and in-step batches wrong.
`SampleBatches` replaces `BatchTimer`, and learns nothing. It keeps the first samples after a close back for at most half a second. If more than one datagram holds came at once, after a silence of over 250 ms, they go into the bounds of both epochs.
A batch that slips is one more such batch, so it no longer keeps its switch out of two epochs.

Up to 18 samples still count when they arrive, as the contract defines. Every agent holds so many, and bounding them would add up over a fleet of quiet routers. A constant delay on the path remains a stated limit.

In `SflowBatchesTest`, `trafficThatBeginsBetweenTwoBatchesIsInItsOwnEpoch` and `batchesNeedNoPeriod` cover it. Tests in `SflowHoldUpsTest` that allowed batches an error of 5% now demand the truth inside a bound of at most two batches.

It costs an agent with a batch each second two fifths of an epoch's samples in every bound, where steady traffic used to be exact.
