# K-46. Admission accepts what a live full link cannot count in time

**Open.** With the queries that admission accepts, a switch that captures a full 100 Gbps link can fall further behind than its rings hold, so it drops packets and its answers' bounds widen.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

With a forced plan, [a full link](../dividing-packets-among-threads.md) fell 8.7 s behind in its first epoch. [Later runs](../../docs/performance.md#one-full-link) had 10 to 170 ms on two threads. A capture's rings hold 12 to 27 ms.

## Cause

Admission compares an epoch's whole work with the epoch's length. A share's sampling threshold starts low, so much of that work comes at the start. A file waits for the switch, and a capture does not.

## Fix

None has been tried. Proposed: have admission price the longest backlog for a live source, and divide counting among threads by key.

## Test

`LinkPlansTest.whatWasAdmittedIsCountedBeforeTheRingsOverflow` is marked as expected to fail. A real `Meter` counts a link of `dense` with the admitted plan, on a virtual processor that takes admission's own prices for each record and sample.
The longest backlog is 380 ms in the first epoch, and 290 ms in the second. Those are priced times and not measured ones. With helpers that cost nothing, and only records and sums priced, it would be 4 ms.
