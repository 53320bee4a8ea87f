# A-3403. A short flood on a host outlasted the wait in its prefix's window

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

Hosts had `--for 15s` and /24s `OVER 1m`. A flood of 10 s never fired the host, and stayed in the /24's window for longer than the /24 waited.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aFloodTooShortForTheHostsRuleDropsNoPrefixWhileItsWindowHoldsIt`. `RandomFloodsTest` plays random cases.
