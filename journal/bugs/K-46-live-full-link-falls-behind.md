# K-46. Admission accepts what a live full link cannot count in time

**Fixed.** Admission now prices a capture's busiest moment, so that its backlog fits its rings.

## How it showed

Found by a model that reviewed the journal and the docs, and had not written the code.

With a forced plan, [a full link](../dividing-packets-among-threads.md) fell 8.7 s behind in its first epoch. [Later runs](../runs/results-before-0.2.0.md#one-full-link) had 10 to 170 ms on two threads. A capture's rings hold 12 to 27 ms.

## Cause

Admission compared an epoch's whole work with the epoch's length. A share's sampling threshold starts low, so much of that work comes at the start. A file waits for the switch, and a capture does not.

## Fix

A switch that captures tells how many records its rings hold (`ring_records`). There a sum is charged the least pace at which it is never further behind than that (`TableUpdates.paceWithin`).
Nothing is presumed of the traffic, so this also covers the first epoch of a switch or a query.

## Test

`LinkPlansTest.whatWasAdmittedIsCountedBeforeTheRingsOverflow` was marked as expected to fail. It now tells admission of the rings, and also asks that nothing gives way. A real `Meter` counts a link of `dense` on a virtual processor that takes admission's own prices.
The longest backlog was 380 ms in the first epoch and 290 ms in the second, and is now under 1 ms in both. Those are priced times: no real capture of a full link was run.

## Cost

Two full links of `dense` admit 142 queries of the mix with rings of 300,000 records, and 318 as before from traces. Adding up each sum's own peak overstates the whole, as that 1 ms shows.
