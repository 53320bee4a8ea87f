# I-913. Many out bytes without packets passed for a wrapped count

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. One record of 60,000,001 out bytes cost all six open epochs.

## Cause

The fix of [PF-815](PF-815-out-bytes-without-packets.md) rounded its packets up, which left under 20 bytes for each.

## Fix

It rounds down.

## Test

`MiscountingExportersTest.manyOutBytesWithoutPacketsHaveNotWrapped`.

## Cost

None.
