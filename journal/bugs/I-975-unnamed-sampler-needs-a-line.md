# I-975. A healthy router with an unnamed sampler needs a line

**Closed.** Such a router needs a stated fact, by design.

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

## How it ended

A router is now promised to contribute once its switch has the facts that no export can show, and this is one. The six marked cases went. Their twins with the line remain. See [Stated facts about flows](../stated-facts-about-flows.md).
