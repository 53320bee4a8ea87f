# PF-956. A capture's price did not follow its IPv6 traffic or its threads

Admission took every gated capture's queue to hold 363,636 packets, and its gate to work as a helper does. A link of mostly IPv6, or a switch with two cores, could drop packets at an epoch's start with queries that were admitted. Drops are counted in the bounds.

## How it showed

Found by a model that had not written the code, by reading. No drop was observed.

A capture tells 122,807 packets divided by its cards, and 363,636 more if it has a second core. From 400,000 its start is priced at what it presumes. An earlier limit of a million no longer exists.

| capture | packets that may wait | its start is priced as | admitted on `carrier,seed=90417` |
| --- | ---: | --- | ---: |
| one card | 486,443 | presuming | 488 |
| two or three cards | 425,039 or 404,571 | presuming | not run |
| four cards | 394,337 | cold | 392 |

The documents had named only a capture on one core as priced cold. They now name four cards too.

## Cause

- `Budgets.queuedRecords` assumes 22 bytes a packet, which is a sixth of IPv6. With IPv6 alone it is 42, and the queue holds 190,000. A train of packets that the kernel merged takes 24 bytes more.
- `Switch.allowHelpers` tells all further cores as helpers, and the gate then takes one. With two cores nobody shares the selecting of what passes.

## Fix

The queue is priced at 50 bytes a packet, which is IPv6 with a time of its own. A train's further 24 bytes are not priced, since admission prices the same traffic in small packets too, which are many more. That was reasoned, and not run.
A capture tells one helper fewer, and with five cores it has a gate and three helpers. No start is priced as presuming [any more](PF-954-a-short-burst-defeats-the-forecast.md).

## Test

`GateTest.packetsThatComeAFewAtATimeFindTheRoomThatAdmissionCountsOn` has a case of IPv6, and `GatedSwitchTest.everyPacketCountsInItsOwnEpochThoughTheQueueFills` checks the helpers that are told.
