# Round trips of up to 300 ms

**The problem.** `network.round_trip_ms` had to be stated, and over 120 ms was refused. At 90 ms the cutoff fell to 1,220 ms, although a full uplink may need 1,455. At 200 ms the formula gave 10 ms.

## The cutoff

The old formula kept time for a merge, a failure's detection, a second merge and a commit, and gave the switches what was left. With the short merge that is `3,000 - (9 round trips + 870)`, which is still nothing at 240 ms. So something must give.

| option | what it costs |
| --- | --- |
| Keep time for two merges | Every healthy switch that seals late is left out, in every storm. From 190 ms on, even a quiet one with a slow clock is. |
| Wait for full uplinks, and keep time for one merge | An answer is late or partial only if the merge waited for its cutoff *and* a participant fails in the few hundred ms after it. |

We chose the second. The cutoff is the later of the two-merge time and a full uplink's delivery, but always leaves time for one merge: 1,770 ms at 40, 1,635 at 90, 1,750 at 200, and 1,300 at 300. Nothing changed at the default.
The cost is real. In `lab sim --scenario FAR_SITES`, seed 28 of the first 60 kills a switch, which forces the cutoff, and cuts the leader off 200 ms after that. The last resort answered with one site's switches. It is marked as K-16. That seed later ceased to fail, and the marked test now scripts the same faults.
With round trips of up to 120 and 200 ms, 100 seeds each had no failure. The simulation's elections take no longer with distance, so it flatters a leader's loss.

A merge is now counted as six trips, not eight. We gave the 80 ms that this frees at the default to the scans (`MIN_WORK_MS`, 400 to 480). The merge capacity is then the same at every round trip from 40 ms on, so admission need not know the measured one. It rose by a fifth.

## Measuring, not asking

Both kinds of link read the kernel's least round trip (`tcpi_min_rtt`), which no queue or pause adds to, so an overload cannot lengthen the timers.
The report path takes the longest that any coordinator has measured, rounded up to 10 ms, and tells the switches. The log measures its own links, since its first election comes before any member is known.
The setting stays as a floor, for switches that are far from every coordinator. We did not measure those: one switch behind a bad link would slow every failover.

Ratis uses one timeout, of 200 to 240 ms, for three things. A follower's wait for heartbeats needs no change, since they come as often at any distance. A round of votes and a new leader's wait for replies each take a round trip more. By our reading, no pre-vote could otherwise ever have ended at 300 ms, and the backoff counts only terms.
A successor also had to have answered within 240 ms, which none could.

One run on real processes: five coordinators in three sites 300 ms apart, `demo`, the leader killed, on a busy machine, before the short merge. All 390 answers were right and whole, at 1,888 ms in the median and 2,169 at the most.

## Where the leader settles

The leader's site reduces and assembles, so its place decides four trips of the merge and two of the commit. `LeaderPlacement` scores each voter by that, and by the aggregators in its site.
We did not use Ratis's priorities. By their documentation a leader yields as soon as a higher one has caught up, which could be in the middle of a merge, and changing them is a change of membership.
