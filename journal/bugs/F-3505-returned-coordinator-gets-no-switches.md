# F-3505. A coordinator that returned never got its switches back

**Fixed.** Found by a model that tested the limits of memory and backlog and had not written it, on real processes.

## How it showed

One narrow uplink held every epoch open. A coordinator that paused for 3 s still had none of its 16 switches ten epochs later.

## Cause

A switch returned only to a coordinator that held every open epoch which the view lacked, and nobody held an evicted one.

## Fix

Epochs that are in an answer, or that the home has no room for, no longer count in `SendBuffer.isAllHeldBy`.

## Test

`SendBufferTest.anAnsweredEpochThatNobodyHoldsDoesNotKeepASwitchFromItsUsualHome`.
