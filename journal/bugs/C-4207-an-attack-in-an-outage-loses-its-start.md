# C-4207. An attack that begins while the majority is away loses its start and its peak

**Fixed.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

Two of three coordinators paused for 28 s. A flood began meanwhile at 90 Gbps for 10 s, and went on at 15. The answers proved 88.9 Gbps and 60 s, but the incident said 40 s and at most 15.3 Gbps. The webhook's `since` was 20 s late too. It showed in 2 runs of 2, and not without the pause.

## Cause

The newest epoch is published first and fires the alert, whose start `AlertTracker.present` never moves back. `KnownAlerts.of` gives an epoch only the alerts that had begun by then, so the backlog's epochs are no attack. By reading, a flood that begins at a late router and spreads to a prompt one loses its start likewise.

## Fix

A firing alert notes any earlier epoch that turns out to list its key, from a backlog or from a revision, and incidents go by that. The recorder also waits up to 30 s for the earlier epochs, so that it reads them in order: see [the design](../incidents.md#an-epoch-has-one-reading).

The webhook's `since` stays that of the epoch which fired the alert, since its id is made of it and has been sent.

## Test

`RecordedAttacksTest.anAttackThatBeginsInAnOutageKeepsItsStartAndPeakThoughTheNewestEpochComesFirst` and `RereadEpochsTest.anOutageChangesNoIncident`. The tester's script and its control pass on real processes.

## Cost

After an outage an incident and its follow-ups can begin up to 30 s later. Alerts and routes do not wait.
