# A-3404. A host whose own route was refused had its /24 dropped

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

The hosts' key had a port, so a GRE flood got no Flowspec rule. `mitigate` compared prefixes only with the leases that it had accepted.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aQueryThatDoesNotBoundTheSameTrafficOfHostsIsNoEvidence` and `aQueryForHostsIsEvidenceWithoutARule`. `RandomFloodsTest` plays random cases.
