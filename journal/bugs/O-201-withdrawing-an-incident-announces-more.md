# O-201. Withdrawing an incident blackholed 20 more hosts

**Fixed.** A decision on an incident covers all of its keys.

## How it showed

Found by a model that tested the operator's tools and had not written them. Of a carpet of 90 hosts, 60 were withdrawn, and 20 others took their room at the speaker.

## Cause

The command took the keys from the incident's record, which kept 40 alerts and those that had routes.

## Fix

The record keeps every firing alert of a rule with routes. The command decides on announced routes last, so that no room is freed before the others are withdrawn, and goes on if an alert is resolved meanwhile.

## Test

`IncidentTrackerTest.everyAlertThatAsksForRoutesIsKeptThoughFewHaveAny`. The case was written anew from its description, and passed at a real `gobgpd`.

## Cost

A record can have 100 alerts for each such rule.
