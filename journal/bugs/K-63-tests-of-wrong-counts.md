# K-63. Tests demanded the wrong count

**Fixed.** They demand the right one, and are marked while it fails.

## How it showed

Found by a model that reviewed the project's record and code. Fixed and unfixable looked alike in CI.

## Cause

Marked tests had become pairs of histories.

## Fix

Those of I-16, I-18, I-19, I-20, I-27, I-28, I-32, I-35, I-36, K-24 and K-25 are restated.

## Test

`MiscountingExportersTest`, `PipeLimitsTest`, `LiveCaptureRulesTest`, `SflowTwinHistoriesTest`, `SflowBatchesTest`.

## Cost

None.
