# C-4201. A change of leader records one attack as two incidents

**Open.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

One host's flood ramped up, so its /24 fired first, and the incident then narrowed to the host. The leader was killed, and the new one opened a second incident for the /24 and the same epochs. It showed in 2 runs of 2, and not when a follower was killed.

It needs no fault if a router exports flows, since each epoch is then read again at its revision (2 runs of 2).

## Cause

A new `UnreadEpochs` reads again from each known alert's start, which [the design](../incidents.md) takes to be harmless. Once the target has narrowed it is not: `IncidentTracker.Candidates` finds the early epoch's /24 neither by its target nor by a direct alert, and opens an incident.

## Fix

None has been tried. The tester proposed that an attack inside an incident's span, all of whose alerts that incident holds, belongs to it.

## Test

`RecordedAttacksTest.anAttackThatNarrowedIsStillOneIncidentUnderANewLeader` is marked as expected to fail. The same case passes without its trigger.
