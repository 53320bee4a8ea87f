# K-3007b. A host's flood completed the wait that a spread burst had begun

It was in the record of known faults, and a model that had not written the code then showed it on real processes.

## Cause

A burst of 15 s began a /24's wait of 20 s, and a flood on one host kept the /24 listed for the rest. The host's alert began too late to explain it.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aHostsFloodDoesNotCompleteTheWaitThatASpreadBurstBegan`. `RandomFloodsTest` plays random cases.
