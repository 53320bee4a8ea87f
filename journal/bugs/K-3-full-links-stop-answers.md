# K-3. Full links between coordinators stopped all answers

**Open.** In the first one or two epochs on links that have just become narrower than the reports, revision 0 has few switches and can be late, some switches move and the leader may change. With five coordinators on 3.5 Mbit/s or less, revision 0 often has under 70% of what the links could carry. A leader that freezes as a merge ends on paced links can make an answer late.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

With three coordinators on links of 9 Mbit/s, which was 1.9 times their reports, 6 of 6 epochs were late, by up to 29 s. Switches moved 1,981 times, and the log went through 21 terms. In `lab/overload`, ten epochs had no answer (PF-1).

## Cause

Nothing limited what was sent to a link, so it dropped heartbeats and the log's messages. Each exclusion then moved switches and the lead, which added load.
Heartbeats also carried the switches' statistics, which take 4 s of a link of 2 Mbit/s, and the statistics took a third or more of what switches could send on it.

## Fix

A coordinator measures the queue on its link, and once that has been full it paces switches, spare copies and statistics. In an overload, an exclusion must last 2.25 s before it moves switches or the lead.
Statistics now travel beside the heartbeats, with a slow start, and are thinned on a paced link. Spare copies stop while acknowledgements are overdue, and the log waits longer for its leader.

The switches' first burst on a link of 2 Mbit/s still silences all heartbeats for a second, before anybody can know why. On five narrow links a merge's own messages take up to a fifth of the link, and overflow its queue. [The journal](../deadline.md) has the design, every run and the next steps.

## Test

`KnownGapsTest.fullLinksThatDropPacketsKeepTheDeadline...` (four cases) failed before, and passes. So do `InboundLinkTest` and `TrafficStatsQueueTest`. `lab/narrow-links` checks the waits and the 70% on real processes.
It passes at 9 Mbit/s. At 2 Mbit/s with five coordinators no epoch is late, and it fails for the switches. `lab/overload` has every switch on time with seeds 2494 and 7309.
`KnownGapsTest.linksThatBecomeVeryNarrowHaveNobodyLeftOut` is marked as expected to fail. `aLeaderThatFreezesOnPacedLinksCostsNoDeadline` was too, until [the merge began sooner](#a-sooner-merge-on-overfull-links). It first showed a cost of the log's patience, which [a second reader found](../runs/review-of-overloads.md).
From the cutoff on, the log no longer waits for a leader that a majority has left out, as `aLeaderThatFreezesOnPacedLinksIsNotWaitedForWhileFirstAnswersAreDue` shows. Of the marked test's 20 cases, 3 were still late in one run, each with an election of about 700 ms, and none after a shift of timing.
With that, `lab/narrow-links 3.5 5` ran twice on two cores of a busy machine, and no narrow epoch was late. Revision 0 had 7 to 40 switches, where 42 are wanted, and 5 to 24 at `fde09d94`. In one of the two runs the cores were too few even for ample links: one such epoch took 3.35 s, and most lacked switches, as some did at `fde09d94`.
`CongestionWindowTest` shows that spare copies resume on a path that has become longer. At first they stopped until the next reconnection.

## Cost

Heartbeats and the messages between switches and coordinators have new fields, and statistics have a message of their own. They reach the other coordinators up to about a second later.
On a paced link a burst waits for a round trip, the cutoff is at least 200 ms sooner, and admission has up to 32 times fewer samples.
A coordinator that freezes keeps its switches for 0.75 s longer while links are paced, and 2.25 s in an overload, so they can miss revision 0 of that epoch. Just after a queue has stood, it is noticed 470 ms later too.

## Switches as witnesses

A link was taken for full when every peer's heartbeats stood in a queue. Queues at the peers' own outbound links look the same. The home then paced an ample link, or asked to be left out.
That made `FullLinksTest` fail in 2 of 40 variants of its two narrowest cases.

A queue on the inbound link delays the switches' messages too. So when all heartbeats are late, the home asks a few switches for a status, and requests for credit now carry the time as well.
Four prompt switches in a row show that no queue stands. None of the 40 variants fails now. The two marked tests, whose links really are narrow, still do.

A peer's silence used to get 750 ms if any queue had stood in the last 750 ms. That failed `aLeaderThatFreezesOnPacedLinksIsNotWaitedForWhileFirstAnswersAreDue` in 3 of 20 variants.
Now only a queue that has stood since the peer's last heartbeat counts, and those three pass.

**A frozen leader is not the only way to be late.** In [two later runs](../runs/fault-tests-of-the-report-path.md) of `lab/narrow-links 3.5 5`, one epoch of eight took 3.1 to 3.2 s with no fault.

## A sooner merge on overfull links

A paced merge ended up to 2,050 ms after the close. A leader that froze just then cost 275 ms to notice, 800 to replace, and 240 for the commit. Of 200 simulated freezes, 14 were late, by up to 320 ms.

A cutoff of 1,200 ms on all paced links cured that, but cost a healthy switch in `FullLinksTest`, where the links can just carry everything.
So the cutoff is 1,210 ms only if over a tenth of the switches have not delivered the epoch before either (`TimeBudget.overfullCutoffMs`). Such links are busy all the time, so the wait only took them from the next epoch.
None of 400 freezes, in 40 seeds, now takes over 2.9 s. Those take 11 minutes of processor time, so the test was cut to four of the slowest seeds, with the earlier moments at which the merge now runs.
`FrozenLeaderTest` has all 40 again. It skips only freezes that come after the epoch's answers, and so can show nothing.
`aLeaderThatFreezesOnPacedLinksIsNotWaitedForWhileFirstAnswersAreDue` still freezes the leader 130 ms after the cutoff, which is now at 1,340 ms and not 1,700. It also checks that an answer is then due.

On paced links that keep up, and in the first epoch on overfull ones, the cutoff is 1,570 ms as before. There such a freeze can still be late.
In that first epoch it was in four seeds of eight, by 10 to 70 ms, if it came in the merge's last 100 ms. `FrozenLeaderTest.aLeaderThatFreezesInTheFirstEpochOnPacedLinksCostsNoDeadline` is marked as expected to fail. Paced links that keep up were not tried.

## With the standing merge and one change for a pause

At `fa4f70af`, [a late link stays late](../one-change-for-a-pause.md) until its peer has heard so. That does not help here, and no other fix was tried.
Links that become very narrow still have a coordinator left out. A leader that freezes in the first epoch on narrow links makes an answer late in 4 of seeds 1 to 12.
