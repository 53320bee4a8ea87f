# PF-4102. While epochs stayed open, cancelled windows filled the heap

**Fixed.** Found by a model that tested the promises under faults and had not written it, on real processes.

## How it showed

An operator replaced one window every 30 s, while [PF-4101](PF-4101-dead-switch-beside-a-dead-coordinator.md) held epochs open. After 400 s a second coordinator ran out of heap, and the majority was lost.

## Cause

A cancelled query stays in the plan until its last epoch is finished, and its window's cache stayed with it. Admission had given that memory to others.

## Fix

The cache goes as soon as the last epoch is answered. A revision reads the panes from the log again.

## Test

`OutagesTest.aCancelledWindowGivesItsMemoryBackThoughItsEpochsAreOpen`.
