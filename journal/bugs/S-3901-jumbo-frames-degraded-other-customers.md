# S-3901. One customer's jumbo frames degraded other customers' queries

## How it showed

Found by a model that tested switches and admission and had not written them, at `eb42b7bc`. A router sampled 1 in 256. When another customer began to send 1 Gbps in frames of 9,000 bytes, all 36 answers of three sums were `degraded`, though no such frame passed their filter.

## Cause

A seal has one bound J on its jumbo samples' bytes, and every sum was charged all of it.

## Fix

A switch with sampled input adds up, for each class of traffic, the records whose bytes are over 1,500 times their packets (`JumboTotals`). Each sum's summary states U, the part of those that did not pass its filter, and the bound uses J − U. A switch that matched nothing sends a summary for this alone.

**Why the bound still holds.** [The proof](../../docs/accuracy.md#sampled-input) uses J only as an upper bound on the *matching* jumbo samples, both those that were read and those whose loss was not by chance. It never needs J to be fixed in advance.
J is a sum of one term for each record that may have a jumbo packet, and of terms for losses. The listener now gives a term of its full bytes to every record that the meter's rule counts (`InputSampling.showsJumbo` is the one definition).
So U is the sum of some of J's terms, all of records that do not match. J − U keeps every other term, and is still such an upper bound. It holds switch by switch, and so for any set of switches and epochs. Three things keep the sets the same:

- A share's total has all traffic, so its range keeps the whole J.
- An answer that leaves switches out takes their J off the sum of U as well, since each U is at most its own J.
- Coordinators cap each U at its own seal's J, so no switch can cancel another's.

**Wrong guesses,** both dropped on paper. The first design sent J − U, in one byte of a field that old coordinators ignore. But a switch whose clock is in doubt raises its seal's J after the summaries have left, and that would have been lost. A difference needs all its digits, so U is a field of wire version 10.
The second was to price every sum of bytes as if all of it could turn to jumbo frames. That raises the lowest threshold about fivefold for everybody who has not set `max_packet_bytes`, and refuses what the docs offer. So a query whose *own* traffic turns to jumbo frames can still be degraded, which is [K-12](K-12-other-ways-to-degrade-inside.md).

## Test

`InsideEnvelopeTest.anotherCustomersJumboFramesDegradeNothing` was marked, and passes. Its meters are now told that their input is sampled, as real ones are.
`SampledEnvelopeTest` holds answers to exact counts with the other's frames at a router that matches nothing, in a window, and beside the query's own jumbo frames, and shows that a cluster of version 9 is sent nothing new. `ExclusionsTest` has the last two of the three rules.
The tester's script passes with all three sums admitted, and so does its control.

## Cost

A listener's switch takes one more counter for each class, if it has them spare, and one comparison for each record. While it samples jumbo frames, each sum of bytes sends up to about 12 more bytes an epoch. Unsampled input pays one test for each batch. These were counted, and not timed.
Flow records of several packets whose mean is at most 1,500 bytes may hide a jumbo one, and are still charged to every sum, as admission expects.
