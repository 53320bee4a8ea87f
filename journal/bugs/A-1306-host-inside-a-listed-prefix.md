# A-1306. A host's flood inside a range's listed prefix could get a wider route

**Fixed.** It was found by reading, and shown with made-up answers. The fix was not run on live floods.

## How it showed

A rule on `dst_ip/16..32` had long listed a /16 for a spread flood, and a flood on one host in it began. While that filled the window, the key narrowed through the prefixes around the host. Each continued the /16's run, and so fired at once. If `--shortest-v4 24` had refused the /16, the host's /24 was dropped until its hold-down ended.

The same happened if the next /24 ceased to be listed as the flood began, which [A-1305](A-1305-more-ways-to-a-wider-route.md) had missed.

## Fix

For routes, a range's key must **itself be listed twice, at least its wait apart** (`RangeRuns.ownStart`). Its sibling and wider keys only bridge the epochs between. A host's flood lists a prefix for less than that, so the first listing is not its doing. That replaces A-1305's special case for siblings.

The first listing of a bridged run must not come from an earlier flood either. So no part of the key may have been listed since a wait before it, and it must follow the key's last alert. It is at most four waits old, and at most five minutes unless the wait is longer. The alert starts there, so that `mitigate` sets other rules' hosts against it.

A key inside a prefix whose route is announced still fires at once, since it drops nothing new. If the leader has not heard of that route, the key waits.

| option, weighed by reasoning | verdict |
| --- | --- |
| Continue only announced prefixes' runs | A carpet that moves from its start has none, and might never fire. |
| Count the epochs that list the key or a part of it | A fading flood on one host would raise its whole network. |
| Demand the key in just the first and last epoch of its wait | A carpet that alternates never fires if the wait is even. |
| Keep the wider alert firing while a part of it waits | A host's flood would prolong the /16's route. |
| **Two listings of its own, or an announced route around it** | Chosen. `mitigate` and the saved state are unchanged. |

## What it costs, and its limits

- A carpet that narrows from a refused prefix now waits once more. One that moves between a prefix and its halves gets a route within six windows at worst, not one. That holds for waits of up to 80 s, if five waits' answers are kept. With a longer wait the two listings must fall into the five minutes, or exactly a wait apart, which is likely but not sure.
- A prefix that has just reached its threshold without the host has begun its own wait, and a host's flood can complete that. This is so for any rule on prefixes.
- If only another rule can list the host, and `mitigate` restarts between two of its floods, they can pass for one carpet ([A-1307](A-1307-restart-between-two-floods.md)).

## Test

In `AlertDeliveryTest`: `aHostsFloodInsideAListedPrefixGetsNoWiderRouteOfItsOwn`, `aRangesPrefixGetsARouteOnlyIfItIsItselfListedAWaitApart` with its carpets, `aBridgedRunBeginsWhereMitigateCanSetTheHostsAlertAgainstIt` and `aPartOfAPrefixSkipsItsWaitOnlyIfThePrefixIsDropped`. Each fails without the fix. `RangeRunsTest` tries random floods and carpets.

The first of these could not pass as it was marked: it waited for a request that a right product never sends. It now lists the host next, and expects exactly the host.
