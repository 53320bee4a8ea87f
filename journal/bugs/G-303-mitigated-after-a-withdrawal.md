# G-303. An incident stayed "mitigated" after its route was withdrawn

**Fixed.** An incident's badges describe the present, or the end of an ended incident.

## How it showed

Found by a model that used the console in a browser, as an operator would. A route was approved and then withdrawn, while the flood went on. The incident kept its green badge. One whose route awaited approval had no badge.

## Cause

`mitigated` meant that any route had ever been announced.

## Fix

The API gives `route_states`: those in force now, or for an ended incident from when it was last seen. The console shows a badge for each. A full record of routes now drops its oldest ended entry, so that it always has the present state.

For an open incident, the API's `mitigated` now says whether a route is announced now, since a program that watches for unmitigated attacks had the same fault. For an ended one it keeps its documented meaning, that a route ever was.
The first fix changed that too, which would have altered programs' counts of past attacks and gained them nothing that `route_states` does not give. `incident list` shows both.

## Test

`IncidentsTest.routeStatesAreThoseOfNowOrOfTheEndAndAnEndedIncidentRemembersThatItWasMitigated` and `ConsoleRoutesIT`.
