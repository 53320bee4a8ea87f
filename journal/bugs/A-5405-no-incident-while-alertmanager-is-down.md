# A-5405. Attacks in an outage got no incident if their Alertmanager was down too

A model that tested alerts on real processes, and had not written them, found it.

## How it showed

Alertmanager replied 503 while the coordinator was paused for 100 s. None of six short attacks in the pause got an incident.

## Cause

While delivery fails a rule is followed ahead of it, but that showed only what was firing at each poll, and a backlog is read between two polls.

## Fix

It also shows the alerts that have ended and how far it has read, so incidents treat it as any other rule. While delivery fails, the saved progress holds those ended alerts too.

## Test

`RuleChangesTest.anAttackThatEndedInABacklogGetsAnIncidentThoughItsDestinationIsDown` failed before the fix.
