# I-22. sFlow traffic that comes and goes keeps a healthy switch `missing`

## How it showed

Found by a second reader of earlier fixes ([record](../runs/review-of-live-input.md)).

Traffic was on or off for 2 s on average, with 200 samples a second while on. The real pmacct, set up as the how-to says, was `missing` from 17 of 19 epochs, and from 16 in a second run.
A model of an agent that also sends counters every second, as the routers' guide has it, was `missing` from 21 of 440.

## Cause

A silence in a busy stream of samples is taken for a stall ([I-7](I-7-exporter-stalls.md)). The real pmacct, paused for a second, loses packets, counts none, and sends no backlog. Its datagrams are then like those of traffic that stopped for a second, and believing them gave wrong answers.

## Fix

With 100 packets a second in the background, pmacct was still `missing` from 15 of 19 epochs. That was a fault in the fix of [I-19](I-19-samples-have-no-time.md), and it is now in all 19.

A pmacct on the switch's own host is now [looked at](I-18-losses-inside-an-exporter.md) every 100 ms. If both its processes were waiting for packets all through a silence, but for 250 ms, the silence is the link's own and is *excused*.
They must also have been waiting since the open epochs began. A second reader found that a silence soon after a real hold-up took the place of that one, and the epoch was complete without its lost samples.
Its capture still hands packets over up to a second late ([I-19](I-19-samples-have-no-time.md)). So a silence is not excused if its epoch has counted a burst that may belong to the one before, and a burst that may belong to an excused epoch is counted in neither, and is in the bound of both.

For other agents, believing their silences was tried, which is what an operator's promise that a router counts all its drops would do. The model was then in every epoch, but five tests of real stalls failed, three of them with wrong totals.
An agent that is held up between two of its counters, and loses packets uncounted, sends what a sound one sends when traffic stops. Putting the silence in the bound would not help, since nothing bounds the traffic in it.
What is left to try is to seal an inspected pmacct's epoch without a datagram, once its capture's timer has run. The last datagram could then be lost unseen.

## Test

`ExportGapsTest.aSilenceOfAProbeThatIsSeenWaitingCostsNothing` and `aBurstThatMayBeOfAnExcusedEpochIsInItsBound` fail without the fix. `oneForPartOfWhichItIsNotStillDoes` and `soDoesOneWhoseEpochHasCountedABurstThatMayBeOfTheOneBefore` are their controls.
`andSoDoesOneThatHidesAHoldUpBesideIt` failed before the second reader's fix.
The real pmacct of the first case was `missing` from 5 of 19 epochs, and in a revision for 3 more. Sampling 1 in 2, it was `missing` from 10. Every interval held the truth, and each of six pauses of one of its processes, from 0.6 to 2.5 s, still cost its epochs. The load was 37.
`anAgentThatPollsItsCountersIsInEveryEpochOfTrafficThatComesAndGoes` is marked as expected to fail.
Regular bursts give the same datagrams as [batches of steady traffic](I-19-samples-have-no-time.md#a-batch-too-many-or-too-few), which would be wrong. `ExportGapsTest.aPromptAgentWhoseTrafficComesInRegularBurstsIsInEveryEpoch` is marked for them.
So is `aLonePacketBetweenRegularBurstsCostsNoEpoch`. I-19 says what was tried for it.

## Cost

An excused epoch can have a wider bound and lower estimates.

## How it was closed

A silence of up to 1.5 s is believed unless a backlog follows, and a longer one if the port counters around it balance ([design](../sflow-checks.md)). The three marked tests pass unchanged, in `SflowHoldUpsTest`.
An agent without counters that falls silent for over 1.5 s, against its habit, is still `missing` from that epoch. That silence is the only trace that a hold-up leaves.
