# C-4203. An incident's peak has an upper bound far below the attack

**Open.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

- A flood of 60 Gbps for 10 s, under a rule with `OVER 1m`, had a peak of "9.97 Gbps to 10 Gbps".
- One host got 20 Gbps from port 53 and 30 from port 1900, with a rule for each. The peak was at most 30 Gbps, and the vector was port 53, with 100%.

Both showed in 2 runs of 2. One plain rule gave 60 and 50 Gbps, and both ports.

## Cause

`Sighting.amountIn` divides by the window on purpose, but keeps the bounds as if they were an epoch's. `Attack.isMeasuredWholeBy` ignores the query's filter. So neither peak is `partial`. The follow-ups inherit the filter of the lead query, which is picked by its number.

## Fix

None has been tried. The tester proposed to mark such peaks as partial, and to follow up without a filter where the rules' filters differ.

## Test

`RecordedAttacksTest.aPeakHoldsAShortFloodUnderARuleWithAWindow` and `RecordedAttacksTest.aPeakHoldsBothVectorsUnderARuleForEach` are marked as expected to fail. Both pass under one plain rule. The vector has no test.
