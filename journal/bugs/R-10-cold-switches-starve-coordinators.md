# R-10. Coordinators that are short of processors miss the deadline

**Open.** If coordinators get so little processor time that no merge ends within about 2 s, a small fleet's first answers have one coordinator's share of the switches or none, and a large fleet's are late. Revisions can then take over 10 s. So it can be in the first epoch after a cold start, and when the log's leader is lost amid stalls.

## How it showed

Found by an independent review of the merge, at `71beb445`.

With 4,000 switches on one machine of 32 cores, one coordinator was killed just after the first queries. Answers took up to 8 s, and some were `no_data`. With cores of their own for the coordinators, they took under 3 s.
At `d866e141`, after the fix of K-4, [two of three runs of `wide`](../runs/cost-of-the-first-fixes.md) fell behind in their warm-up, with no fault, and stayed behind.

It also shows with 1,300 switches, ten of them slow, and three coordinators that share two cores. After 15 s of other work on those cores, `f3a83809` had few switches or none until the run ended, four epochs later.

## Cause

1. The last resort overtook every merge that began at the cutoff and took over about 0.9 s. Nothing learned from that, so each epoch cost a merge, three solo merges and revisions.
2. Up to three revisions ran at once on all workers, for up to 9 s each, across the next closes.
3. The log replaced a leader after 240 ms without a word. Ratis also deposes one that was paused for 500 ms.
4. The one thread that takes in reports competes with the compilers, the workers and the API. It needs about 2 s an epoch over the three coordinators, and got 0.5 to 0.9 s. It shares that evenly, so no switch is whole.
5. A merge that needed 4 to 14 s still began at the earliest cutoff, and took the time in which the last resort could have made its answers. Those were then `no_data`, and a revision merged the epoch again.
6. Workers that were all busy counted as starved, and stalls as late links. So the view changed several times a second, each change began another merge, and an exclusion of 5 s moved the switches.
7. The current epoch's decoding waited for that of older epochs, which was being held back. The last resort gave up for good if nothing was decoded after 90 ms.

A shortage was taken for a full link in one run, at rates far over the traffic.

## Fix

Slow merges begin sooner (`MergeTimes`), and the last resort allows for the stalls that were seen. Older epochs get one worker while first answers are due, and a coordinator that is behind its switches puts off late frames and spare copies.
In an overload the log waits 990 ms for its leader, unless that process has ended. [The protocol](../../docs/protocol.md#the-view) has the rules.

The first form of this harmed clusters whose merges were only slow. One late merge cost the busiest switches up to four more epochs, and revisions were made one at a time, too late.
Now one merge that took far longer than the others does not move the cutoff before their reports, and revisions are rationed only in a known shortage: see [the second reading](../runs/review-of-overloads.md).

That did not end the collapse on two cores: see [the runs](../deadline.md#short-of-processors). With these, answers have a fifth to a third of the switches where they had none, and all within two epochs of the shortage's end:

- The threads that take in reports, run the log and deliver answers have a higher priority, and the compilers a lower one.
- In a general shortage, a merge that cannot be on time is not tried. The last resort gets its time, and older epochs get no worker until the deadline and are revised one at a time.
- Only silent coordinators are then left out of the view. Workers that are all at work are starved only after 750 ms.

In their first form these made mere stalls cost revisions their 10 s, and could skip merges for good: see [their second reading](../runs/review-of-shortages.md).
Now it takes two late merges, older epochs wait only while merges are skipped, and a merge is tried again after six epochs. The runs on real processes came before that.

Next, notice a shortage before the first merge has failed, and pace a coordinator that is behind as if its link were full.

At `254546e0`, [none of three runs of `wide`](../runs/cost-of-the-second-fixes.md) with 4,000 switches fell behind or used the last resort. That may not be due to this fix: admission had become slower, so the load came on over 21 s, where `71beb445` took 3 to 4 s.
The run with 4,000 switches in which a coordinator is killed was not repeated.

Slow merges alone [can make a revision late](../runs/review-of-the-checks-fixes.md#a-further-reading), as they could at `fde09d94`. One that is under way at a close can take many seconds, and the epoch's next revision waits for its end.
[K-65](K-65-loads-and-limits-were-lowered.md) has the cause and the fix.

## Test

`ShortOfProcessorsTest` and `PatienceIT` fail without the earlier cutoff and the log's patience, and pass with them. `KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsAreAtMost600MsLate` now passes; it allows 3.6 s.
`KnownGapsTest.coordinatorsThatKeepStandingStillHaveEverySwitchOnTime` is marked as expected to fail, and [K-64](K-64-simulations-pass-by-their-seed.md) has the lost leader. The simulation does not model the cost of taking in a report, so no test shows the fourth cause or the priorities.
`ShortOfProcessorsTest.mergesThatCannotBeOnTimeLeaveTheProcessorsToTheLastResort` has the fifth, `MembershipViewTest` and `WorkersTest` the sixth, and `HeldBackDecodingTest` and `ShortageTest` the seventh.

## Cost

In an overload, a coordinator that really has frozen keeps its switches for 2.25 s, and the log's lead for about 1 s. While merges are slow, a switch that seals late misses revision 0 sooner, and revisions take longer.
Heartbeats have new fields.
In a general shortage a failed coordinator leaves the view after 750 ms, and `no_data` comes up to 275 ms later. While merges are skipped, revisions get two seconds in five, and first answers keep to one share.
Raising priorities needs `CAP_SYS_NICE` or `LimitNICE`, and without that none is changed. With it the compilers take longer on a busy machine, and the JVM warns at the start unless it is root.

## After the merge's redesign

[Merging ahead](../merge-ahead.md#the-remedies) removed `MergeTimes` and the skipping of merges, and with them the six epochs at one share after a shortage: `mergesAreTriedAgainThoughStallsAndSlowRevisionsGoOn` now has every switch in the next epoch.
Merges that are merely slow no longer need the last resort. The three marked tests still fail, since no design can merge without processors.
Three cold coordinators on one shared core each, with 400 switches of `kestrel`, did not get a whole first answer in 18 epochs. One's worker got a fifth of its core, and most of its Java samples were in code that C2 had not compiled.

[A longer warm-up and smaller compilations](../cold-aggregators.md) shorten a large fleet's cold start. They do not help cores that are starved, so the marked tests stand.

## The lab cut its switches' warm-up short

A switch process warms up for 3 s of elapsed time. Eighty that start together on 32 cores got little done in that, so they compiled during the first epochs, and starved the coordinators.
The lab now gives each 16 s of a core, where a fleet of 1,000 or more has more processes than there are cores (`JvmCommands`). Such a lab starts up to 37 s later.

In [two runs](../runs/storms-and-cold-fleets.md#a-cold-fleet-and-a-kill) every epoch without a fault then had all 4,000 switches, where six first answers of 16 had lacked some. The epoch of the kill lacked a third of them in one of the two, whose logs were not kept.

That changed the check, and not the product: a fleet that starts with the default warm-up is as cold as before. The benchmarks keep the longer one, since they measure a running fleet.
`lab/cold-fleet` has the run that failed, with the default of 3 s again. It demands every switch, where that run allowed 1% to be missing.

## With the standing merge and one change for a pause

A pause now [changes the view once](../one-change-for-a-pause.md), and a shortage of processors [puts off the copies and writes](../twins-or-lazy-copies.md#copying-only-for-an-epoch-that-must-wait) that a partial answer caused.
At `fa4f70af`, with all coordinators standing still half of the time, 4 of 100 seeds have one epoch that lacks a switch, and one of those is late. About half of the seeds failed before. The shorter merge is in that figure too, and may be most of it.

It is not enough on real processes. With both changes, but before the standing merge, a storm of 4,000 switches lost two coordinators on cores that other work starved. Answers took up to 8 s.
Three epochs whose merges were abandoned still had no answer when the run ended, 35 to 45 s after their closes. Each later epoch was merged until the next close was near, so an older one got no turn. That was not tried again.
