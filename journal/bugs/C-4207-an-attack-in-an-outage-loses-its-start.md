# C-4207. An attack that begins while the majority is away loses its start and its peak

**Open.** Found by a model that tested the clients and connectors and had not written them, on real processes at `eb42b7bc`.

## How it showed

Two of three coordinators paused for 28 s. A flood began meanwhile at 90 Gbps for 10 s, and went on at 15. The answers proved 88.9 Gbps and 60 s, but the incident said 40 s and at most 15.3 Gbps. The webhook's `since` was 20 s late too. It showed in 2 runs of 2, and not without the pause.

## Cause

The newest epoch is published first and fires the alert, whose start `AlertTracker.present` never moves back. `KnownAlerts.of` gives an epoch only the alerts that had begun by then, so the backlog's epochs are no attack. By reading, a flood that begins at a late router and spreads to a prompt one loses its start likewise.

## Fix

None has been tried. The tester proposed to let an incident take the run of listed epochs that leads up to its alert.

## Test

`RecordedAttacksTest.anAttackThatBeginsInAnOutageKeepsItsStartAndPeakThoughTheNewestEpochComesFirst` is marked as expected to fail. The same case passes without its trigger.
