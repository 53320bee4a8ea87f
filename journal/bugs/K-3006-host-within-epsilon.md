# K-3006. A host just under its threshold had its /24 dropped

It was in the record of known faults, and a model that had not written the code then showed it on real processes.

## Cause

A host at 0.99 thresholds had no alert, and a small neighbour took the /24 over the same threshold. Nothing allowed for a host that is not listed.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aHostWithinEpsilonOfItsThresholdDropsNoPrefix`. `RandomFloodsTest` plays random cases.
