# L-110. Reports that waited for disk room, or behind a seal, were dropped

**Fixed.** They wait for as long as memory and the answers' retention allow.

## How it showed

Found at `0f1b7579` by two models that had not written the code: one tested the log, and one the operator's tools (O-102). K-30 had blamed memory.

A report came 3 s late while `no_revisions` lasted 255 s, and was in no revision afterwards. So it was after four minutes behind `members seal`.

## Cause

`EpochWatermark` reached back only 48 epochs for an owed revision.

## Fix

An owed revision keeps its epoch [unfinished](../finished-epochs.md), and neither a short disk nor a seal counts against that.

## Test

`OutagesTest.aRevisionWaitsForRoomOnTheDisksForFiveMinutes`.

## Cost

Those reports take memory while they wait.
