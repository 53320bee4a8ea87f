# L-46. A dead voter's fast clock helps another to publish epochs that are still to come

**Fixed.** An epoch closes only when the voters' and the switches' clocks have both passed it.

## How it showed

Found by an independent tester at `bbafaf82`, on three voters and two switches ([record](../runs/promises-once-more.md)). It breaks P4, P13, P15, P16, P17 and P59.

One voter ran with a clock ten minutes fast, which did no harm, and was killed. Then a second was restarted with such a clock. The third, whose own clock was right, published about 119 future epochs as `no_data`, and gave a new query a first epoch over 600 s away.
That happened 3 times of 3. It happened too when both fast voters were running, and not when the dead one's clock had been right, or when the third had restarted since its death.

After 40 s of this, revisions still added the switches as each epoch really came. After 140 s, 16 epochs had none, and three had one of two.
All three were then restarted with right clocks. The latest answer was still a future `no_data`, and a new query got a 503, for the four minutes that one run went on asking.

## Cause

`MajorityTracker.count` kept an unreachable peer's clock for as long as the process ran. No clock was then lacking, so the switches were not asked as they are since [L-19](L-19-slow-clock-in-a-bare-majority.md), and the middle one of the three was fast.

By reading, the state's time cannot go back before the newest published epoch. `RequestApplier.confirmDelivery` therefore takes every word of the switches for one that was held up, and no query is confirmed until the true time has caught up.

## Fix

A silent voter's last clock may keep the cluster's time where it is, but not move it. If all known clocks together would move the time by over 500 ms, or the time is not known, only the voters that were heard in the last 750 ms count.
The others are then lacking, as after a restart, and L-19's rule lets the switches decide. That also keeps a dead voter's slow clock from helping another to set the time back.

Leaving out every silent voter would be simpler. But a dead voter's right clock would then no longer outvote a running wrong one, and with no switch to ask, one wrong clock would stop all changes.
A peer counts by when it was heard, not by whether it is reachable: a node that has stood still takes even dead peers for reachable for a moment.

**What remains.** A majority of running voters is still believed. The switches could be allowed to overrule it when one voter agrees with them. **That has not been tried.**
It would move the fault: two fast voters beside a right one and right switches look just like two right voters beside a slow one and slow switches. The cluster would then follow the slow clock, and give first epochs that have begun.
Nor does anything repair a cluster that has already published future epochs.
A dead voter's clock still counts in two ways, which have no test. Its heartbeats can wait in a paused node's socket, and are then taken as recent; going by its acknowledgements has not been tried. And the 500 ms are measured from the last tick, so small moves add up; nor has a fixed anchor been tried.

## Test

In `OutagesTest`, `aDeadVotersFastClockDoesNotHelpAnotherToMoveTheTime`, `aDeadVotersSlowClockDoesNotHelpAnotherToMoveTheTime` and `aDeadVotersFastClockNeverMovesTheTimeAfterTheRightVoterStoodStill` fail without the fix, and pass with it.
`aDeadVotersRightClockStillOutvotesAWrongOneWithNoSwitchToAsk` passes either way. `twoFastVotersThatBothRunDoNotMoveTheTime` is marked, and shows what remains.

The tester's case was run again on real processes, once each, on a busy machine. Before the fix the latest answer was 118 epochs ahead. With it, and the second clock fast for over two minutes, every epoch had both switches, and new queries began within 6 s.
Both controls still passed. With both fast voters running, the time jumped as before.

An independent tester saw that case pass and would keep the fix, but found that a dead voter's fast clock still moves the time if the second clock drifts or the right voter is paused meanwhile, and that one wrong clock can now cause 503s while most switches are away ([record](../runs/testing-the-fix-for-a-dead-voters-clock.md)).

## Cost

None while the running voters' clocks agree. One wrong clock can cost time: a voter restarted fast, the one right voter that it had heard died, and the third started, while half of the switches were down.
Both running voters then gave 503s until most switches were back, where the fast one had taken changes before the fix. Their answers were also `no_data` meanwhile, which was not traced. The fix was kept, since future epochs that are published for good are worse.

With a silent voter's clock and a running one's both wrong in the same direction, changes that need the time get a 503 until a majority of the switches has been heard.
Until then, epochs close by the slower clock. With switches connected that takes up to a quarter of a second.

## Closed

The sections above describe the first fix. [Two witnesses](../cluster-time.md) replaced it. `WrongClocksTest` covers the drift and the pause that got past that fix, and `WrongClocksIT` runs two fast voters on real processes.
No node can know if most voters and most switches are wrong alike.
