# S-4901. A participant with slow workers cost a first answer most of its switches

**Fixed for small epochs.** Found by the simulation's sweep, at seed 719, after [suspicion](../suspicion.md) and [the schedule](../one-schedule.md) had changed every seed's timing.

## How it showed

One coordinator's tasks took up to about 1.4 s each. The merge waited for it, and the last resort answered with one switch of six.

## Cause

Workers count as starved only when no task ends for 240 ms. These kept ending some, so the coordinator stayed in the view, and nothing repeated its work. Two changes to that rule were tried: one broke another test, and the other could never act on a real pool of threads.

## Fix

A participant tells the initiator when its workers have had no rest from the last closed epoch for 750 ms. From the cutoff, the others repeat the merge from their spare copies, if they are most of the view and have every switch. No switch moves, and the view stays.

A large epoch is not repeated, since it has few copies and no processors to spare. There a slow participant can still make the answers late (R-10).

## Test

Seed 719 of `SimulationTest.everyPromiseHoldsThroughSeededFaults`, which also passes in five other variants of its delays. No tester has tried the fix on real processes.

## Cost

One more merge of a small epoch that is already late.
