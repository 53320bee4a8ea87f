# S-105. With the least positive threshold, a degraded answer was false to its bound

**Fixed.** A threshold under 10⁻²⁸⁰ is refused with a 422.

## How it showed

Found by a model that tested the switch and had not written it. A client that wants every key cannot give 0, so it gave 2.2e-308. With 30,000 keys the answer listed 20,000, and stated an epsilon of 1.8e308.
So (1 + ε)T was 4 bytes, while 10,000 keys of up to 570 bytes were not listed.

## Cause

Epsilon is a count divided by the threshold, which overflowed. JSON has no infinity, so it was written as the largest double, which then was a real and false bound.

## Fix

`AdmissionCheck.inItself` refuses a threshold below `Threshold.LEAST`, under which no count over it can overflow. Edits, shares and lists' columns pass through the same check.

Two ways to keep such queries were rejected. `1e999` is valid JSON, but some parsers refuse it, so one user's query would break others' streams. An answer could state a larger threshold, but would then not answer the query as it was asked.

## Test

`OverbookingTest.aThresholdIsRefusedIfAnAnswersEpsilonCouldOverflow`. `aSumWithOneKeyHasASmallCostWhateverItsFigures` had a threshold of 4.9e-324 admitted, and now has 1e-280 there. Its epsilons are unchanged, so the product that it guards still underflows.

## Cost

Counts are whole, so an `absolute` of 0.5 lists the same keys. A query that was saved with such a threshold keeps it, and its false bound, until it is edited. The changelog has that step.
