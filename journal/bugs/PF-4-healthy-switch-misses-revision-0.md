# PF-4. A healthy switch misses revision 0 through one failure

**Open.** A busy switch can miss revision 0 when its home fails, or is left out, while its spare copies are far behind. That happens where links are much narrower than configured, and on any link in a storm some seconds after an outage. A revision adds it.

## How it showed

In `lab chaos`, seeds 107, 7301 and 7305 each lacked one busy switch in one epoch, after a failure in a storm. In the simulation, about one seed in ten of `FULL_LINKS` lacked a switch, and so did one in ten with a narrow link behind a short queue (K-10).

## Cause

1. A home acknowledges frames that it has not copied. After a failover the switch must send them again, and 2 Mbps may not carry them by the cutoff. That is likelier where copies are behind, or where a backlog has just used the uplink.
2. A narrow link with a short queue keeps its heartbeats on time, so its coordinator stays in the view and makes the merge slow.

## Fix

For the second cause:

- A coordinator whose link alone has a standing queue asks to be left out. So does one whose merges' messages to every peer trail its heartbeats, while no peer is short of anything.
- A switch leaves a home that keeps a frame waiting for 750 ms, if a standby answers promptly and has room.
- Of the two ends of a late link, one whose own link is crowded is left out first. Before, it could get its healthy peer left out.

Having peers judge a coordinator by the age of their messages to it was tried, and changed nothing: it is the coordinator's own messages that are slow.

For the first cause, an outage of the majority no longer leaves a backlog where a switch reaches a coordinator ([PF-5](PF-5-nothing-sent-without-a-majority.md)), and a switch does not send an old epoch again that the view holds.
Resting the backlog until the closed epoch is answered was not built: a kill 8 s after an outage cost no switch in any of 24 simulated cases.

The rest is open. In the failing runs that were traced, the standby lacked 10 to 30 frames, and the switch sent at its full budget until after the cutoff. A later cutoff would put the deadline at the mercy of a second failure.
Next, let a switch whose home says that copies are behind send them to its standby itself. That can help only a switch that uses under half of its uplink, and only while the standby's link has room.

## Test

`KnownGapsTest.aBusySwitchLeavesAHomeWhoseLinkHasBecomeNarrow`, the cases for seeds 3, 22 and 48, and `MembershipViewTest.aCoordinatorWhoseLinkIsCrowdedDoesNotGetAHealthyPeerLeftOut` cover the fixes.
Of 48 simulated cases with one link at 250 to 900 kbit/s, 7 lacked a switch before the last three changes, and 1 does now.
On real processes, seed 7305 with 6 of its 36 faults had every switch in revision 0 of all 24 epochs. The whole of that seed, at `6c927813`, then failed in 1 of 69 epochs, on cores that were under 60% busy.
A follower was killed 62 ms after a storm's close, and 7 s after two coordinators had been paused. All 244 answers lacked one switch, which had missed the epoch before too. So a backlog is still left, though one coordinator was within reach.

`everyInvariantHoldsOnFullLinks` and `aNarrowLinkWithAShortQueueCostsNoHealthySwitchInAnySeed` are marked as expected to fail. Each runs seeds until one fails: 3 of 60 did in the first, and 3 of 200 in the second's first fault.

## Cost

A coordinator whose paths all become over 25 ms longer at once can be left out for some seconds. A switch on a lossy path may change its home needlessly, at most once in 5 s for each standby. `Downstream` has a new field.
