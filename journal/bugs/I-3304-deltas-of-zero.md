# I-3304. A record with deltas of 0 was dropped, whatever else it counted

**Fixed.**

## How it showed

Found by a model that tested the input and had not written it, with scripted routers and real processes. A flow's only record had its traffic in the totals, as Antrea's once did, and its key was not listed.

## Cause

Six counters were read, of the 44 that IANA has for a flow's traffic, and their reverses.

## Fix

`OtherCounters` knows the rest, at any length. If one shows traffic where the deltas are 0, or more packets than they have, the totals go into the bound. Without totals the open epochs are lost. A responder's counters are replies.
An idle flow's last record often has deltas of 0 and its old totals, which would have degraded healthy routers. `SeenTotals` remembers the totals that have come, by key and [by start or end](I-4604-old-totals-passed-for-new.md).

## Test

`IanaRegistryTest` tries every counter both ways, and `UncountedTrafficTest` the healthy last record. The list is that of CESNET's libfds, which ends at element 491.

## Cost

Up to 4 MB and [some time](../scopes-of-rates.md#the-cost) for a stream with totals. Routers that put replies only in elements 232 and 299 are `missing`. A total above a delta that is not 0 is still taken for a long flow's.
