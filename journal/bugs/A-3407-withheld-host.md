# A-3407. After an outage, a host's alert was withheld and its prefix dropped

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

The flood had ended in an outage of 90 s, so the host's alert was rightly kept from `mitigate`. The /24's window still listed it, and nothing held it back.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aFloodThatEndedInAnOutageDropsNoPrefixThoughItsWindowStillHoldsIt`. `RandomFloodsTest` plays random cases.
