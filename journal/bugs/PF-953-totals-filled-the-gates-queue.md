# PF-953. The gate's queue held fewer packets than admission counted on

At the pace of a real capture the queue filled early, so a backlog that had been admitted could drop packets. Drops are counted in the bounds.

## How it showed

Found by a model that had not written the code, by reading. With 50 packets a poll and 24 queries, a queue of 3 MB held 108,650 packets, where admission counts on 136,363.
By arithmetic, the standard mix's queue of 8 MB held about 220,000 at a million packets a second, in place of 363,000, and lasted under half a second at any pace that filled a block of the ring for each poll.

## Cause

Every poll that emptied the source ended a parcel, and each parcel carries the totals of all classes: 10 kB for the standard mix, nearly 2,000 times a second.

## Fix

While the meter has other work, `Gate.rest` keeps a parcel open until it has a record for each byte of its totals. The source's watermark waits with it. An idle meter gets the parcel at the next poll.
This makes parcels larger, so it needed the fix of [PF-951](PF-951-a-parcels-totals-came-too-soon.md).

## Test

`GateTest.packetsThatComeAFewAtATimeFindTheRoomThatAdmissionCountsOn` and `aSmallParcelIsHeldBackOnlyWhileTheMeterHasOtherWork`.
