# I-975. A healthy router with an unnamed sampler needs a line

**Open.** A router whose records name no sampler is `missing` until it gets the line `all_monitors_sample` that it prints, unless its sampler is stated for the whole device and its records name no interface.

## How it showed

Found by a model that read the changed tests and had not written them. The fix of [I-32](I-32-another-monitors-rate.md) changed three tests of healthy routers, by adding that line or another scope. Their six earlier cases were put back, and all fail.

## Cause

It is the price of that fix. A monitor that does not sample has no options, so the only stated rate need not be a record's own.

## Fix

None is possible without multiplying an unsampled monitor's counts again. `MiscountingExportersTest.anUnsampledMonitorIsNeverScaled` has options and records of the same form, with a hundredth of the traffic.

## Test

`ExportedCountsTest.theOnlyRateAppliesIfNothingSpeaksAgainstIt` and the three after it are marked. So are `soIsOneThatIsItsOwnScopeWithoutALine` and `soMayOneWhoseSamplerIsItsOwnScopeWithoutALine` in `MisleadingRecordsTest`. All pass with the line.

## Cost

One line for each such router.
