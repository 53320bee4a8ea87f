# K-43. In a storm, first answers lack the busiest switches

**Open.** In a storm with no fault, revision 0 can lack the busiest switches, which only a revision adds.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

In three runs of `lab bench storm-up` with 4,000 switches at `0f1b7579`, revision 0 had over 99% of the switches, but 80 to 82% of the traffic and 62 to 64% of the busiest switches.

## Cause

Why the busiest switches first miss the cutoff is not traced. The generators share the switches' cores, so some of it may be their load.

A switch that missed three cutoffs is then awaited for only 570 ms, if at most 1% of the fleet is like it (`ExpectedSwitches.areAlwaysLate`). That 1% counts switches and not traffic. So a busy switch that is on time again misses one more first answer.

## Fix

None has been tried. Proposed: weigh the 1% by traffic, and await a switch whose progress shows that it is on time.

## Test

`KnownGapsTest.aBusySwitchThatMissedThreeCutoffsIsAwaitedUntilTheNext` is marked as expected to fail. A switch with half of the traffic seals 900 ms after the close, and is left out. After only two missed cutoffs it is included, as the test beside it shows.

That is only the second cause. Simulated counting takes no time, so the simulation does not show the first: with a clock 240 ms slow and no stand-in for counting, the busy switch was in revision 0 in all 24 threefold and tenfold storms that were tried.
