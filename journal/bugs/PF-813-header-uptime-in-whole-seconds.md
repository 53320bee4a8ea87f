# PF-813. A header's uptime in whole seconds moved flows into the next epoch

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A burst 500 ms before a close was listed in the next epoch, in 6 of 6, over NetFlow v5 and v9.

## Cause

The bound of [K-45](K-45-healthy-exporters-missing.md) let a time be later than its stamp, but not earlier. A cut uptime in the header places the boot up to 999 ms late.

## Fix

If the header's uptime is at the same point of the second as a coarse record's, the flow may lie a second to either side (`FlowClock.placeWholeSeconds`).

## Test

`MiscountingExportersTest.aHeaderWhoseUptimeIsInWholeSecondsDoesNotMoveABurstOverAClose`.

## Cost

Such a router has about two fifths of its traffic in the bound, not one.
