# I-916. By arrival, a header's uptime in whole seconds was taken for exact

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A burst was in the next epoch, in 6 `ok` answers of 6.

## Cause

The fix of [PF-822](PF-822-netflow-ahead-by-arrival.md) doubted a header only if its records were coarse too.

## Fix

A header at a whole second places the clock only within that second.

## Test

`MiscountingExportersTest.byArrivalAHeaderInWholeSecondsIsNotTakenForExact`.

## Cost

None.
