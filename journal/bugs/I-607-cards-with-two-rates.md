# I-607. Line cards with different rates were `missing`, and no line helped

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Two cards with two ports each sampled 1 in 100 and 1 in 200. They were `missing` from 8 epochs of 8.

## Cause

The fix of [I-32](I-32-another-monitors-rate.md) asked for `sampling_rate`, which holds one rate.

## Fix

The switch and `source check` print `all_monitors_sample: true`, which is the fact in doubt, and holds for any rates.

## Test

`MiscountingExportersTest.cardsWithDifferentRatesNeedOnlyTheLineThatAllMonitorsSample`.

## Cost

None.
