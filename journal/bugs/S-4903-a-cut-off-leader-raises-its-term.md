# S-4903. A leader whose site was cut off handed the lead to its neighbour

**Fixed.** Found by the project's own test, after [the lead stopped following a mere suspicion](../suspicion.md). No release had it.

## How it showed

`SitesIT.aLeadersSiteThatIsCutOffKeepsItsTerm` failed in four runs of seven, on a busy machine. The cut-off site's term rose by three, which would depose the majority's leader at the return.

## Cause

A leader now yields after 750 ms, and not after 280. By then its far followers no longer count as alive, so the `Watchdog` took the branch for a cluster that cannot elect without this node, and transferred the lead. That branch lacked the check for a majority that resigning has.

## Fix

It transfers only while a majority answers.

## Test

That test.

## Cost

None known.
