# G-304. An incident's peak did not say that switches were missing

**Fixed.** An incident records how many switches its answers lacked.

## How it showed

Found by a model that used the console in a browser, as an operator would. Three switches were paused during an incident. Its peak had a tight interval, and no mark.

## Cause

The breakdowns recorded their missing switches, but the series and the peak did not.

## Fix

`MissingSwitches` notes the count for every epoch of an open incident, and a revision replaces it. The API gives the largest as `missing_switches`, and the console and the command line show the peak as a floor. Marking only the peak's own epoch would not do: when the switch that carries the flood is missing, the peak is in another epoch.

## Test

`MissingSwitchesTest` and `ConsoleRoutesIT`.
