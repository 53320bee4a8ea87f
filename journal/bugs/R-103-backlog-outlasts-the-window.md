# R-103. After a long outage, epochs were closed while their backlog was still coming

**Fixed.** An epoch stays open while a connected switch has yet to deliver it.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

All coordinators were away for 220 s. The switches kept every report, yet 11 to 21 of 42 epochs lacked some of them for good, and no counter rose.

## Cause

Late frames are let in at a sixteenth of the link. From 40 s after the return, `EpochWatermark` cut the window to 48 epochs whatever was pending, and switches deleted what they had never sent.

## Fix

Each status names the switch's oldest undelivered epoch, which keeps that epoch [unfinished](../finished-epochs.md). Switches are told about both ends of a long window.

## Test

`OutagesTest.aBacklogThatTakesMinutesToSendIsRevised` and `UnfinishedEpochsTest`. The latter replaces `EpochWatermarkTest`, which required the cut.

## Cost

See [when an epoch is finished](../finished-epochs.md#cost).
