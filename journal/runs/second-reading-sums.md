# A second reading of the token buckets

A model that wrote none of this read it, and ran nothing. **It found no wrong answer, and no eased test.**

- **The proof.** Each step keeps the invariant that a key has lost at most d − ub. The upper end with m(x + D) is valid, since m falls.
- **The code,** in `TokenBuckets`, `TokenArray`, `EntryValue`, `Evictor`, `ErrorBudget`, `SumTable` and the rounding in `SumReports`, follows it. These cases were traced:
  the reciprocal can only take too many tokens; a weight of 0 takes none; a finer unit or wider buckets never raise ub; an entry from before the buckets has lost nothing to them; an early report leaves the invariant true; every refill is declared.
- **The tests** keep their limits, loads and seeds. Those that were deleted covered thinning, moving a sum between threads and the count-min filter, which are all gone.

`NetworkVolumeEstimate`, and so the presumed start, was not read. Nor was the new `TokenBucketsTest`.
