# L-3702. An outage that was longer than the retention lost waiting reports

**Fixed.** Found by a model that tested the replicated log and its clocks and had not written it, on real processes.

## How it showed

With a retention of 600 s and an outage of eleven minutes, three epochs that lacked a paused switch were finished at once, and a series kept their gaps.

## Cause

The state machine overruled the leader for epochs that were last written longer ago than the retention, so that a revision which waits for room on a disk could not wait for ever.

## Fix

The leader alone finishes epochs. It gives such a revision up after an hour of working time, which is as long as its switch keeps the report. A log of wire version 9 is still applied by the old rule, so the fix begins with `upgrade finalize`.

## Test

`RetentionTest.anOutageThatOutlastsTheRetentionFinishesNoEpochThatTheLeaderKeepsOpen`, and `UnfinishedEpochsTest.aRevisionThatWaitsForRoomOnTheDisksIsGivenUpAfterAnHour`.
