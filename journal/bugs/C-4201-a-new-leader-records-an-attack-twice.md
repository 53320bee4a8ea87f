# C-4201. A change of leader records one attack as two incidents

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

One host's flood ramped up, so its /24 fired first, and the incident then narrowed to the host. The leader was killed, and the new one opened a second incident for the /24 and the same epochs. It showed in 2 runs of 2, and not when a follower was killed.

It needs no fault if a router exports flows, since each epoch is then read again at its revision (2 runs of 2).

## Cause

A new `UnreadEpochs` reads again from each known alert's start, which [the design](../incidents.md) takes to be harmless. Once the target has narrowed it is not: `IncidentTracker.Candidates` finds the early epoch's /24 neither by its target nor by a direct alert, and opens an incident.

## Fix

An incident records its *stages*: each target that its attack has had, with the first and last epoch. An epoch that is read again goes to the incident that took it before. The tester's proposal passed this case, but left 23 of 200 random attacks with another record after a failover: see [the design](../incidents.md#an-epoch-has-one-reading).

## Test

`RecordedAttacksTest.anAttackThatNarrowedIsStillOneIncidentUnderANewLeader`, and `RereadEpochsTest.aNewLeaderChangesNoIncident`, which compares random floods with and without failovers. The tester's script passes with the kill and with flow exports, and so do both controls.

## Cost

About 30 bytes for each stage, of which an incident keeps 24 at most.
