# PF-4. A healthy switch misses revision 0 through one failure

**Open.** A busy switch can miss revision 0 when its home fails, or is left out, while its spare copies are far behind. That happens where the links between coordinators are too narrow for the copies. It has also been seen in a storm, in and just after an outage of the majority, on nearly full cores. A revision adds it.

## How it showed

Found by an independent review of the promises, from outside and under faults, at `71beb445`.

In `lab chaos`, seeds 107, 7301 and 7305 each lacked one busy switch in one epoch, after a failure in a storm. In the simulation, about one seed in ten of `FULL_LINKS` lacked a switch, and so did one in ten with a narrow link behind a short queue (K-10).

## Cause

1. A home acknowledges frames that it has not copied. After a failover the switch must send them again, and 2 Mbps may not carry them by the cutoff. That is likelier where copies are behind, or where a backlog has just used the uplink.
2. A narrow link with a short queue keeps its heartbeats on time, so its coordinator stays in the view and makes the merge slow.
3. When two coordinators of three were paused, the third took itself for the faulty one, and stayed out of the view for 5 s after their return. It had stored every switch's frames, so all switches moved and sent them again.
   A busy switch then missed that epoch, and had no uplink to spare for the next failure. The logs of seed 7305 show this.
4. The rule for leaving a slow home, below, was itself a cause. Just after a close, a switch left a paced home for a standby that lacked the whole epoch, spent its uplink there, and came back.

## Fix

For the second cause:

- A coordinator whose link alone has a standing queue asks to be left out. So does one whose merges' messages to every peer trail its heartbeats, while no peer is short of anything.
- A switch leaves a home that keeps a frame waiting for 750 ms, if a standby answers promptly and has room.
- Of the two ends of a late link, one whose own link is crowded is left out first. Before, it could get its healthy peer left out.

At first only a coordinator's own messages counted. Seed 3 then failed again, when other changes moved its timing: both peers' messages *to* the narrow coordinator trailed by up to a second, and its own by under 300 ms.
Peers now state that (`LinkState.trailing`), and either direction counts. Of the first hundred seeds, 3 and 73 failed before. Seed 73 still does.

For the first cause, an outage of the majority no longer leaves a backlog where a switch reaches a coordinator ([PF-5](PF-5-nothing-sent-without-a-majority.md)), and a switch does not send an old epoch again that the view holds.
Resting the backlog until the closed epoch is answered was not built: a kill 8 s after an outage cost no switch in any of 24 simulated cases.

For the third, a coordinator is not held down if all its peers have just regained their majority, and a switch gives a home that has been storing 750 ms to serve again.
For the fourth, a switch stays if the standby lacks more of the closed epoch than the uplink can send by the cutoff.

The rest is open. In the [traced seeds](../runs/further-seeds.md) the home was lost within a second of the close, the standby lacked 18 to 34 frames, and the switch sent at its full budget until 2.0 to 2.6 s after the close.

- If the standby lacks more than 2 Mbps carry in 3 s, and no link had room for a copy before, no fix is possible.
- For smaller epochs, a later cutoff would put the deadline at the mercy of a second failure.
- A switch could send the copies to its standby itself. That was not tried. It needs the same room on the standby's link, so it helps only where a link is narrow in one direction, as in `FULL_LINKS`, and only a switch that uses under half of its uplink.

## Test

`KnownGapsTest.aBusySwitchLeavesAHomeWhoseLinkHasBecomeNarrow`, the cases for seeds 3, 22 and 48, and `MembershipViewTest.aCoordinatorWhoseLinkIsCrowdedDoesNotGetAHealthyPeerLeftOut` cover the fixes.
Of 48 simulated cases with one link at 250 to 900 kbit/s, 7 lacked a switch before the last three changes, and 1 does now.
On real processes, seed 7305 with 6 of its 36 faults had every switch in revision 0 of all 24 epochs. The whole of that seed, at `6c927813`, then failed in 1 of 69 epochs, on cores that were under 60% busy.
A follower was killed 62 ms after a storm's close, and 7 s after two coordinators had been paused. All 244 answers lacked one switch, which had missed the epoch before too. That was the third cause.

`UplinkTest` and `OutagesTest.theCoordinatorThatStoredThroughAnOutageIsNotLeftOutAfterIt` fail without the fixes of the last two causes. Of 60 simulated storms with two coordinators paused, 7 lacked a busy switch in the next epoch before, and none does now.

**Seed 7305 failed again with these fixes,** at `402b78e7`, in 1 of 93 epochs. Its five cores were 99% busy, since the simulation's tests ran on them too, and the load was 36 to 85. It was not repeated.
Two outages of 3 s came 3 s apart, and the leader was killed 6 s later, 230 ms after a storm's close. One switch missed that epoch and the one before. The logs show that the coordinator which had stored was back in the view within 0.4 s each time.
Why the switch was behind was not traced. Next, look at the 2.5 s for which it waits for the plan's watermark at each epoch's start in an outage, since its uplink is idle meanwhile.

At `b8ea05bf` [that seed passed](../runs/promises-after-the-third-fixes.md), with every switch in revision 0 through all 24 kills. One busy switch still missed revision 0 in 4 of 119 epochs, which `lab check` excuses because they began without a majority.
Two of them closed about 3 s after the majority had returned.

One cause of such misses after an outage has since been found in the simulation, and [fixed](K-66-checkers-excuse-what-is-promised.md). Seed 7305 was not repeated.

`everyInvariantHoldsOnFullLinks` and `aNarrowLinkWithAShortQueueCostsNoHealthySwitchInAnySeed` are marked as expected to fail. Each runs seeds until one fails: 3 of 60 did in the first, and 3 of 200 in the second's first fault.

## Cost

A coordinator whose paths all become over 25 ms longer at once can be left out for some seconds. A switch on a lossy path may change its home needlessly, at most once in 5 s for each standby. `Downstream` has a new field.
After an outage, the coordinator that stored is the home of all switches until they move back. If it is still cut off, they leave it 750 ms later than before.

## With the standing merge and one change for a pause

[Hot twins](../twins-or-lazy-copies.md) were built and not kept. They would not help here: these switches are busy, so they are copied whole already, and the link cannot carry it. No other fix was tried.
At `fa4f70af` the scripted cases still fail. Revision 0 has 49 of 60 switches with one narrow coordinator, and 29 with five.

Seed 3 of `SimulationTest.aTenfoldStormCostsOnlyAccuracy` showed it too, with [the view's changes](../one-change-for-a-pause.md) on top of `469d242f`. A coordinator with a narrow link came back after its hold-down, and was left out again 1.2 s after a close.
Its busy switch then had 11 frames to send, and ended 2.2 s after the close. Later commits moved the timing, so that seed passes, but the cause stands. Next, keep such a coordinator out until its link has been seen to carry its share.
