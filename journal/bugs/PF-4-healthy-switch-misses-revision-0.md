# PF-4. A healthy switch misses revision 0 through one failure

**Open.** A busy switch can miss revision 0 when its home fails while its uplink is full, or while spare copies are behind. A coordinator whose link has only a few hundred kbit/s can also cost healthy switches their place. Revisions add them.

## How it showed

In `lab chaos`, seeds 107, 7301 and 7305 each lacked one busy switch in one epoch, after a failure in a storm. In the simulation, about one seed in ten of `FULL_LINKS` lacked a switch, and so did one in ten with a narrow link behind a short queue (K-10).

## Cause

1. A home acknowledges frames that it has not copied. After a failover the switch must send them again, and 2 Mbps may not carry them by the cutoff. That is likelier where copies are behind, or where a backlog has just used the uplink.
2. A narrow link with a short queue keeps its heartbeats on time, so its coordinator stays in the view and makes the merge slow.

## Fix

For the second cause, a coordinator whose link alone has a standing queue now asks to be left out. That mends the two recorded seeds, but not a link so slow that its queue often empties.
Nothing was tried for the first. Of 100 seeds of `FULL_LINKS`, 8 fail with pacing and 11 without.

Next, count frames without a copy as backlog in the switch's load shedding, and let a backlog rest until the closed epoch is answered. Judge a home by the age of its oldest merge message against the other homes'.

## Test

`KnownGapsTest.everyInvariantHoldsOnFullLinks` and `aNarrowLinkWithAShortQueueCostsNoHealthySwitchInAnySeed` are marked as expected to fail. Each runs seeds until one fails. The cases for seeds 3 and 22 failed before, and pass.

## Cost

A coordinator whose paths all become over 25 ms longer at once can be left out for some seconds.
