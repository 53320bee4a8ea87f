# A-3413. A host's flood that began while the majority was away dropped its /24

A model that tested alerts and routes on real processes, and had not written them, found it with a real GoBGP peer.

## Cause

Two coordinators of three paused for 25 s. The newest epoch was published first and gave the host's alert a late start, while the /24's start came from the backlog. So `mitigate` took the host for a later flood.

## Fix

A prefix is now judged by [the answers of the same epochs](../evidence-for-wide-routes.md), and not by the timing of alerts. That page has the cost.

## Test

In `WideRoutesTest`: `aHostsFloodThatBeginsInAnOutageDropsNoPrefix`. `RandomFloodsTest` plays random cases.
