# G-321. An incident's peak was said to be at least its estimate

**Fixed.** A floor is the lower bound, in the console and in `incident list`.

## How it showed

Found by a model that had not written the code, in a screenshot. With two switches paused, the peak read "≥ 26 Mbps" above the interval "25.5 Mbps to 26 Mbps". `incident list` did not mark a peak that lacked switches at all.

## Cause

The sign for a floor was put before the estimate, which may be above the true value.

## Fix

Both show the lower bound if the peak has no upper bound, or lacks switches.

## Test

`IncidentListTest.aPeakThatLacksSwitchesIsShownAsItsLowerBound` and `ConsoleRoutesIT`.
