# A-1001. A flood on one host discarded a whole /20

## How it showed

A model that worked as an operator ran `mitigate --shortest-v4 16` with rules for hosts and for /20s, and sent 100 Gbps to one address. In both of two trials the /20 was announced, although the host's route covered the attack.

## Cause

A prefix's traffic includes its hosts', and `mitigate` judged each alert alone.

## Fix

A prefix's routes [await approval](../safe-route-rules.md#a-flood-on-one-host) if an alert for a part of it began no later. With no rule for hosts, `mitigate` cannot know, and drops the prefix as it was told to.

## Test

`RouteLeasesTest.aFloodOnOneHostDropsNoPrefixAroundItUntilThatIsApproved`, in both orders, and the two after it.
