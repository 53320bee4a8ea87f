# R-10. Coordinators that are short of processors miss the deadline

**Open.** Coordinators with too little processor time to take in their switches' reports publish answers with few switches or none, some of them late, and switches move. If they have no time to spare afterwards, as while their compilers are still at work, that can outlast the overload by many epochs. If the log's leader is lost amid such stalls, that epoch's answers can take over 10 s, and the next epoch's can be late too.

## How it showed

With 4,000 switches on one machine of 32 cores, one coordinator was killed just after the first queries. Answers took up to 8 s, and some were `no_data`. With cores of their own for the coordinators, they took under 3 s.
At `d866e141`, after the fix of K-4, [two of three runs of `wide`](../runs/cost-of-the-first-fixes.md) fell behind in their warm-up, with no fault, and stayed behind.

It also shows with 1,300 switches, ten of them slow, and three coordinators that share two cores. After 15 s of other work on those cores, `f3a83809` had few switches or none until the run ended, four epochs later.

## Cause

1. The last resort overtook every merge that began at the cutoff and took over about 0.9 s. Nothing learned from that, so each epoch cost a merge, three solo merges and revisions.
2. Up to three revisions ran at once on all workers, for up to 9 s each, across the next closes.
3. The log replaced a leader after 240 ms without a word. Ratis also deposes one that was paused for 500 ms.
4. The one thread that takes in reports competes with the compilers, the workers and the API. It needs about 2 s an epoch over the three coordinators, and got 0.5 to 0.9 s. It shares that evenly, so no switch is whole. **This remains.**

A shortage was taken for a full link in one run, at rates far over the traffic.

## Fix

Slow merges begin sooner (`MergeTimes`), and the last resort allows for the stalls that were seen. Older epochs get one worker while first answers are due, and a coordinator that is behind its switches puts off late frames and spare copies.
In an overload the log waits 990 ms for its leader, unless that process has ended. [The protocol](../../docs/protocol.md#the-view) has the rules.

The first form of this harmed clusters whose merges were only slow. One late merge cost the busiest switches up to four more epochs, and revisions were made one at a time, too late.
Now one merge that took far longer than the others does not move the cutoff before their reports, and revisions are rationed only in a known shortage: see [the second reading](../runs/review-of-overloads.md).

That did not end the collapse on two cores: see [the runs](../deadline.md#short-of-processors). Next, give the `reports`, `peers` and `log-*` threads a higher priority, which brought most switches back in the one run that tried it.
Then pace a coordinator that is behind as if its link were full, so that it takes in whole switches, and bound the compilers.

At `254546e0`, [none of three runs of `wide`](../runs/cost-of-the-second-fixes.md) with 4,000 switches fell behind or used the last resort. That may not be due to this fix: admission had become slower, so the load came on over 21 s, where `71beb445` took 3 to 4 s.
The run with 4,000 switches in which a coordinator is killed was not repeated.

## Test

`ShortOfProcessorsTest` and `PatienceIT` fail without the earlier cutoff and the log's patience, and pass with them. `KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsKeepTheDeadline` now passes; it allows 3.6 s.
`KnownGapsTest.coordinatorsThatKeepStandingStillHaveEverySwitchOnTime` and `ShortOfProcessorsTest.aLeaderThatIsLostAmidStallsCostsNoDeadline` are marked as expected to fail. The simulation does not model the cost of taking in a report, so no test shows the fourth cause.

## Cost

In an overload, a coordinator that really has frozen keeps its switches for 2.25 s, and the log's lead for about 1 s. While merges are slow, a switch that seals late misses revision 0 sooner, and revisions take longer.
Heartbeats have new fields.
