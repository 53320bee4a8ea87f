# Second reading of the merge ahead

A model that wrote none of it read [the changed tests](test-changes-merge.md), all of `aggregation.rows`, and the scanner, reducer, assembler and scheduler. It did not read `LastResort`, most of `SoloMerge`, or the changes to `TimeBudgetTest`.

## Wrong answers

None was found. These were checked by reading:

- Bucket totals include senders that are left out, and coupons of a lower level, so they only overstate.
- Rows that were set aside above a cut are sorted in again before a merge reads at a lower level. Every count follows a sketch at its level.
- Pairs above the majority's cut are not decoded. That level is read after the declarations and enters the fleet's maximum, so no participant counts below it.
- A merge with narrower partitions skips only rows that came after its contributors were decoded.
- The floor's epsilon is computed from the cutoff that is used.

## Tests

| test | verdict |
| --- | --- |
| `slowMergesNeedNoLastResortEvenAtTheirOnset` | Stricter. But it failed for seed 7 after others' changes of timing, so it had held by its seed |
| `mergesAreTriedAgainThoughStallsAndSlowRevisionsGoOn`, R-17's and K-7's tests | Stricter |
| the two `LastResortTest`s with slower workers | As strict: the load is harder and the assertions are the same. Odd seeds keep the old load |
| `aMergeThatIsTooSlowOnlyFromTheCutoffGivesWayToAProvisionalOne` | **Weaker than its name.** It asks for one contributor, which a merge alone would give too |
| `FailedScanTest`, `MergeTest`, `SketchTest`, `ReportStoreTest`, and the deleted tests | As strict, or deleted with their code |

## What the design gives up

No test was eased for these, but users must be told.

1. **A large epoch has no last resort.** In a shortage its first answers pass the contract's 3 s by design, and `LargeEpochTest` demands that they wait. That belongs to R-10.
2. **Switches that missed three cutoffs are waited for only 570 ms,** if they are under 1% of the fleet. In a storm those are the busiest. Once they recover, they are left out of one more revision 0 although they would have made its cutoff.
3. **A large epoch gets a provisional merge only if the seals pause for 200 ms.** So R-17's test covers small epochs alone.
4. **K-11 is wider:** an epoch that lacks only a switch absent for over 45 s is not written.
