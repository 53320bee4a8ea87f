# K-3002. An alert on a share fired for a bystander as traffic moved to a late router

**Fixed for a router that goes on reporting, and open for one that fails at that moment.** A model that had not written the code found it in the record, where it was called a limit. It was reproduced with made-up answers, and not on real processes.

## How it showed

A flood of 10,000 moved to a router that exports 20 s late, and a customer began to send 1,500. The first answers lacked the router, so the customer had 59% of them and fired a rule on 30%. It had 12% of the network.

## Cause

The fix of [A-991](A-991-second-flood-never-fires.md) excused any key that had doubled from a fall that listed keys explain, in case the router was about to fail. So it guessed where it could have waited.

## Fix

While the epoch awaits the router's report, a key is held to all the traffic that may have moved there. The revision raises it if it is a real flood. The excuse applies only once `RevisionFollower` no longer awaits the router, so A-991's flood is still told of.

## What remains

If the router fails before it has reported the move, a customer that has doubled still fires. The cluster then sees exactly what it sees when one flood ends and a second begins, and no report will ever come ([the pairs of histories](../shares-of-the-whole-network.md#which-of-the-limits-are-real)).
Not firing would lose the alert of any such flood that lasts under five minutes. No route rests on a share, so a needless alert was judged the smaller harm.

## Test

In `WholeNetworkTest`, `aKeyThatDoublesAsAFloodMovesToALateRouterIsNotRaised` fails without the fix. `aCustomerThatStartedUnderAFloodIsNotRaisedWhenThatMovesToARouterWhichFails` is marked as expected to fail.
A-991's test asked that the second flood fire at once, which no rule can do without raising that bystander. `aFloodThatFollowsALargerOneFiresOnceTheRouterHasReportedOrIsNoLongerAwaited` replaces it, with the same three routers and the new times.

## Cost

A flood that has its share only because a larger one has just ended waits for the router: 20 s in that test, or 95 s if the router falls silent, or 5 s if it is killed. It had fired with its first answer.
