# I-917. Batches of samples from egress kept a router `missing`

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. A healthy router whose cards send four times a second was in 0 epochs of 8.

## Cause

The fix of [PF-814](PF-814-bundled-flood-with-another-output.md) allowed 30 such samples in a row, and gave no credit for earlier ones from ingress.

## Fix

It allows 1,000, and as much credit.

## Test

`EdgeListTest.soItMayIfEachSideSendsInBatches`.

## Cost

A bundled port's flood without an output was noticed only after 1,000 to 2,000 samples, until [I-973](I-973-short-bundled-flood.md) was fixed.
