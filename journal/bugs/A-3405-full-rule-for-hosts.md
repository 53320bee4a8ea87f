# A-3405. When the hosts' rule was full, the next victim's /24 was dropped

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

A hundred hosts were in their hold-down, so the next one had no alert to hold its prefix back.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aHostThatItsRuleHasNoRoomForDropsNoPrefix`. `RandomFloodsTest` plays random cases.
