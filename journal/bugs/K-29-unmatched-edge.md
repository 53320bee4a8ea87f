# K-29. A wrong list of edge interfaces gave empty answers

**Open.** Answers lack an edge port's traffic if `edge_interfaces` has a typo for it and all of that traffic leaves by listed ports, or if it joins a busy unlisted bundle.

## How it showed

Found by a model that reviewed the project's record and code. A typo, a renumbering and a new bundle each gave `ok` answers without the flood.

## Cause

Whatever was unlisted passed for transit.

## Fix

`EdgePorts` doubts an unlisted port until every listed one has been seen after it. Waiting for any one match would miss a typo in one of two. Traces and captures are not checked.

What remains gives the same records as a core link beside an idle backup port. Doubting those took healthy routers out ([S-201](S-201-idle-backup-port.md)).

## Test

`EdgeListTest`, where `soIsATypoAtARouterWithoutACore` is marked. The cases that first showed it now pass on real processes, as do their controls.

## Cost

A wholly idle listed port can need `core_interfaces` ([S-201](S-201-idle-backup-port.md)).
