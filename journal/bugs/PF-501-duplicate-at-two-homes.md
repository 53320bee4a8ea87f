# PF-501. One cut link let a duplicate switch count again

**Fixed.**

## How it showed

Found by a model that tested the core and had not written it.

A switch had an idle second process, and was shown as `duplicate_switch`. The link between the busy process and its home was cut. From 30 s later, answers were `ok` over all switches with a `total` 52 to 82% too low, and no problem was shown.

## Cause

Each coordinator knew only the processes that spoke to it. The two settled on different homes, and each home took the other's silence for a death.

## Fix

Heartbeats pass on each status of a switch that has a rival, or that two coordinators both name as theirs (`Incarnations.takeNews`). A peer judges it as if it had read it itself.
That also covers two processes that never had a coordinator in common, which [R-101](R-101-two-processes-of-one-switch.md) left. A process that only a cut-off coordinator hears is still unknown to the others.

## Test

`DuplicateSwitchTest.aSwitchThatRunsTwiceIsMissingThoughItsRunsHaveNoCoordinatorInCommon`, and `aSwitchThatOnlyChangesHomesCounts` for the healthy case. On real processes the switch now stays `missing` throughout the cut.

## Cost

`PeerHeartbeat` has a new field, of up to 10 kB while many switches change homes.
