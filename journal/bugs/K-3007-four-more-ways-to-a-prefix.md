# K-3007. A flood on one host dropped its prefix in four more ways

It was in the record of known faults, and a model that had not written the code then showed it on real processes.

## Cause

There was no rule for hosts; the host completed a wait that a spread burst had begun (K-3007b); it stayed just under a range's threshold; or the hosts' answer was stuck for over 10 s. The first two were run, and the others reasoned.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aQueryThatDoesNotBoundTheSameTrafficOfHostsIsNoEvidence`, `aHostsFloodDoesNotCompleteTheWaitThatASpreadBurstBegan` and `aRangeDropsACarpetButNotTheNeighboursOfAHostJustUnderItsThreshold`. `RandomFloodsTest` plays random cases.
