# T-991. A quiet network takes only about 135 broad shares of bytes

Admission kept time for a flood of small packets, so it refused most of several hundred broad shares of bytes, even on a quiet network.

## How it showed

Found by a model that read the changes to the tests, and had not written them. [Admission](../../docs/admission.md) is to leave room for hundreds of cheap queries, and its test demanded over 400.
When that failed, its queries were changed from bytes to packets. Sixteen switches of 0.3 Gbps had taken over 400 shares of bytes, of "30% within 10%", and then took 135 or 136.

## Cause

The fix of [S-102](S-102-small-packets-inside-envelopes.md) prices a sum of bytes as if its envelope might come in small packets. So the switches' time runs out sooner.

## Fix

Most of that price was for the 300 ms before an epoch's first tuning, in which every sum was taken to count every packet. A switch cannot spend more than those 300 ms on them, and a fast one presumes.
Both are now [priced as they are](../pricing-the-start.md). The reserve itself stays, since S-102 would come back without it.

## Test

`AdmissionPolicyTest.expensiveCountsLeaveRoomForHundredsOfBroadSharesOfBytes` is the test as it first was, and passes. `ConfinedFloodTest` shows that those queries are counted in time through a flood.
