# C-4203. An incident's peak has an upper bound far below the attack

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

- A flood of 60 Gbps for 10 s, under a rule with `OVER 1m`, had a peak of "9.97 Gbps to 10 Gbps".
- One host got 20 Gbps from port 53 and 30 from port 1900, with a rule for each. The peak was at most 30 Gbps, and the vector was port 53, with 100%.

Both showed in 2 runs of 2. One plain rule gave 60 and 50 Gbps, and both ports.

## Cause

`Sighting.amountIn` divides by the window on purpose, but keeps the bounds as if they were an epoch's. `Attack.isMeasuredWholeBy` ignores the query's filter. So neither peak is `partial`. The follow-ups inherit the filter of the lead query, which is picked by its number.

## Fix

A window's mean, and the total of a query whose filter may leave some of the target's traffic out, are partial: they are shown as "at least". If another rule counts all of each epoch, its figure and upper bound are taken. Follow-ups keep a filter only if all of the incident's own rules share it.

## Test

`RecordedAttacksTest.aPeakHoldsAShortFloodUnderARuleWithAWindow`, `aPeakHoldsBothVectorsUnderARuleForEach` and `followUpsLoseTheirRulesFilterOnceARuleWithAnotherFires`. The tester's script and its control pass on real processes.

## Cost

An incident whose rules all have filters or windows has no upper bound. Under a window alone it still lasts for as long as the answers list its key, since they do not show when the traffic ended.
