# S-4902. A switch that moved back to its home sent a late epoch again from its start

**Fixed.** Found by the simulation, at seed 6 of `FULL_LINKS`, after [suspicion](../suspicion.md) had changed when switches move.

## How it showed

A revision came 2 s after it was due. One switch had sent 28 frames of that epoch to a standby, moved back to a home whose link was narrow, and began again.

## Cause

A move back was judged by the frames that could still be on time. Late frames have no spare copies.

## Fix

A switch does not move back while it has yet to send an epoch of the last 40 s.

**The seed is still near the edge.** It passed in six variants of its delays before suspicion was changed, failed in five of them after, and fails in four with this fix. In them, a coordinator that keeps leaving the view holds the only copies of half the reports, and the others pull those over narrow links. That is [K-17](K-17-eased-tests.md), and it has become likelier. Not counting such a coordinator's reports as held changed nothing, since an overload ends each suspicion.

## Test

Seed 6 of `SimulationTest.failuresOnFullLinksCostOnlyContributors`.

## Cost

A switch with a backlog stays with a standby for up to 40 s longer.
