# R-603. A revision's total can be inexact on exact input

**Fixed.**

## How it showed

Found by a model that tested the report path and had not written it. A quiet switch was cut off while one customer was removed. Revision 1 had a total of 199,019,000, which was truly 199,018,000. Its bounds on keys held.

## Cause

[PF-18](PF-18-cut-off-switch-loses-the-secret.md)'s fix counts such a report, whose total is by the old list. The contract allows an estimate only for sampled input.

## Fix

`ReportFit` asks whether the same addresses match by both versions. If they do, the total is exact, though labels have moved. The switch then counts, and is no longer named in `sampled`.

If they do not, the list's change is a new filter for that share, and the switch is `missing` from it, as before PF-18's fix. Two traces that differ only in how a few unsampled bytes are divided between a removed address and a kept one give the same report, and different totals.
A switch that was idle still counts. So does one that samples, whose total is an estimate anyway.

## Test

`OutdatedReportsTest.aTotalOfExactInputIsExact` was marked as expected to fail, and passes. `addressesThatOnlyChangeLabelsLeaveItExactWithEverySwitch` has the other case.
`everyAnswerIsTrueOfTheNewListWhateverChanged` now asks for exact totals, and for every switch wherever one exists.

## Cost

A share `OF MATCHED` lacks a switch that was cut off while addresses joined or left its list. Other queries of that list still get it.
