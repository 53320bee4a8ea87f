# K-55. A busy switch drops its oldest epochs after ten seconds

**Open.** A switch that uses its whole uplink, and reaches no coordinator for over about 10 s, is missing from its oldest epochs for good.

## How it showed

Found by a model that listed the known bugs, by reading the guarantees.

## Cause

The send buffer is limited to 2.5 MB. Afterwards the backlog has only the uplink's spare room, so it could also outlast its epochs' 40 s.

## Fix

A backlog now keeps its epochs [unfinished](../finished-epochs.md), and a listener's late epochs [wait for room](I-118-bunched-epochs.md). The overflow in a cut remains, and is counted in `epochs_dropped_from_send_buffer`.

Two remedies were weighed, and not built. Coarsening old epochs would make their revisions `degraded` inside the envelope. Ceasing to read helps only a source that keeps its records, and makes every new epoch late until the backlog has gone.

## Test

`OutagesTest.norInALongerOne` is marked as expected to fail. The test before it has a cut that the buffer bridges.

## Cost

None.
