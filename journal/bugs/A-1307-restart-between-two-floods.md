# A-1307. A restart of `mitigate` between two short floods on one host dropped its prefix

It was found by reading, as what remained of [A-1306](A-1306-host-inside-a-listed-prefix.md). A model that had not written the code later showed it on real processes.

## Cause

A range listed a wide prefix that `mitigate` refused. Two floods on a host listed its /24 twice, as a carpet that moves would. Only `mitigate` remembered the host's first alert, and a restart lost it.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `restartsBetweenTwoFloodsOnAHostInsideARangesPrefixDropNoPrefix`. `RandomFloodsTest` plays random cases.
