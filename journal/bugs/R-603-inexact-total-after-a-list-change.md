# R-603. A revision's total can be inexact on exact input

**Open.** If a switch missed a change of a list that the filter names, an `ok` revision's `total` is an estimate, and that switch is named in `sampled`.

## How it showed

Found by a model that tested the report path and had not written it. A quiet switch was cut off while one customer was removed. Revision 1 had a total of 199,019,000, which was truly 199,018,000. Its bounds on keys held.

## Cause

[PF-18](PF-18-cut-off-switch-loses-the-secret.md)'s fix counts such a report, whose total is by the old list. The contract allows an estimate only for sampled input.

## Fix

None. No exact total exists, and the alternative is to lose the report, as before.

## Test

`OutdatedReportsTest.aTotalOfExactInputIsExact` is marked as expected to fail.

## Cost

None.
