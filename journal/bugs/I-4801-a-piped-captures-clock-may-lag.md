# I-4801. A piped capture whose clock is slightly behind counts in `ok` answers

**Open.**

## How it showed

A model that checked the documented limits against the promises found it, by reading and with a unit test. It was not run on real processes. The capturing host's clock may be up to 1 s behind, or 2.5 s while the capture waits for a driver. That much of each epoch's traffic then counts in the epoch before.

## Cause

The fix of [I-3308](I-3308-a-piped-captures-clock.md) judges the clock by the times of the capture's statistics, which trail it, so it allows for that too. The manual called this a limit. But the capture is our own program, and could state its present time. Only the pipe's own delay looks the same as a slow clock.

## What a fix needs

None was tried. The capture must write its clock into its statistics, and the switch must keep today's allowance for a capture that does not.

## Test

`RemoteCaptureTest.aCaptureWhoseClockIsAlmostASecondBehindDoesNotCount`, marked as expected to fail.
