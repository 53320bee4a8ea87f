# R-610. A switch that got its first plan late did not wait for its lists

**Fixed.** Its wait for prefix lists begins when its first plan arrives.

## How it showed

The simulation found it, in one seed of 200. A switch restarted in an outage, and got its plan 4.3 s into an epoch. It was in all of that epoch's answers but those of a list's query.

## Cause

Its 2.5 s of patience ran from the epoch's start, and had ended before it could ask for any list.

## Fix

`PlanCache` starts that time again with a first plan that has lists.

## Test

`SimulationTest.aSwitchThatGetsItsFirstPlanLateWaitsForItsLists`.

## Cost

That one epoch may be sealed up to 2.5 s later.
