# O-5503. In a half-upgraded fleet, an outage lost the backlogs of the switches of 0.2.0

Found by a model that tested the operator's tools and had not written the code. With new coordinators and some old switches, an outage of 210 s cost each old switch 8 to 20 of 45 epochs, for good. A fleet that was all old or all new lost none.

## Cause

[Pulling backlogs](../owed-reports.md) replaced three masks and "send again" by one list of needs, and a home now acknowledges frames that it drops, since it will ask for them later. We removed the old fields as code that only old programs need.
But two adjacent releases run at once. An old switch reads no needs, takes an acknowledgement for delivery, and then claims nothing.

The same removal caused [O-5501](O-5501-old-switches-never-moved-back.md), and by reading it had both faults the other way round, between a new switch and an old coordinator.

## Fix

For a switch of the first wire version, `EarlierNeeds` writes the needs as those masks. It remembers the epochs whose frames the home dropped, and the home claims those for the switch.
It marks them as held, so that the switch does not send them in vain, and says "send again" when one is pulled. A new switch reads an old home's masks, and obeys its "send again".

## Test

`FullStoreTest.aSwitchOfTheFirstVersionKeepsADroppedReportUntilItIsToldToSendItAgain` and `SendBufferTest.aHomeOfTheFirstVersionFinishesEpochsAndIsReturnedToByItsMasks`. The finder's case then lost no epoch, on its four cores. On 32 its heap of 160 MB ran out after the outage in three runs, and in one with no old switch. That heap is nearly full without a fault there, probably with the arrays of 16 workers.
No test has an old coordinator that drops a new switch's frames.

## Cost

About 100 lines, which go with wire version 9.
