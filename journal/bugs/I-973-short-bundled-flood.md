# I-973. A bundled port's flood of under 1,000 samples was left out

**Fixed.** A flood of under twice the bundle's own traffic belongs to [PF-814](PF-814-bundled-flood-with-another-output.md).

## How it showed

Suspected by a model that read the fixes for inputs and had not written them. A port joined a bundle and took 300 samples without an output in a second. On real processes, the `ok` answer lacked them. A model that tested the clients and connectors found it too, as I-944. Its case is now `missing` in all 8 epochs of the flood.

## Cause

The fix of [I-917](I-917-batches-from-egress.md) made room for batches by their size, and never let that room lapse.

## Fix

A batch is limited in time: an agent holds a sample for at most a second. `JoinedPorts` has the limit of 30 samples again, gives credit only for the last 1.25 to 2.5 s, and lets the bundle's samples refute an excess for 1.25 s. An epoch waits for that decision.

## Test

`EdgeListTest.norIsAShortFlood`, with the controls `soItMayIfEachSideSendsInBatches` and `eitherSidesBatchMayComeAlmostASecondLater`.

## Cost

If a batch of such samples from egress comes just before a close, the seal waits for the batch from ingress, up to 1.25 s.
