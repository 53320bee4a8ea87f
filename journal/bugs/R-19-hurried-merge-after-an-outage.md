# R-19. A merge that began just after an outage published `no_data`, though it had every switch

## How it showed

Found by an independent tester of the promises ([record](../runs/promises-on-new-seeds.md)).

When the majority returned 2.0 to 2.4 s after a close, revision 0 had few switches or none, and was often late anyway. Revision 1 had them all. An outage that ended later did no such harm.

## Cause

A first merge may scan until 2,650 ms after the close, and then takes only the switches that are decoded. One that began just before that moment had decoded none.
An epoch that closed in an outage has no deadline, but [R-12](R-12-last-resort-just-after-an-outage.md) had taught that only to the last resort.

## Fix

The merge has no limit of time if the cluster has not had a majority throughout the time since the close.

[A tester of the fix](../runs/testing-the-last-fixes-for-alerts-and-merges.md) found a second way. From 750 ms before the next close, an overloaded coordinator's last resort took the outage's epoch to be owed, because the next one was. It no longer does.

## Test

`ShortOfProcessorsTest.anEpochThatClosedInAnOutageGetsAWholeMergeWheneverThatEnds` has four such outages. Without the fix, three of them gave answers with no switch.
`LastResortTest.anEpochThatClosedLongBeforeAnOutageEndedWaitsForAWholeMergeDespiteOverload` fails without the second part.
On real processes, [an independent tester](../runs/testing-the-last-fixes-for-alerts-and-merges.md) saw no hurried merge in 14 pauses and two runs of the first seed, but found the last resort's part, whose fix was not rerun there.

## Cost

Such an epoch's answer can come later than it did, by as long as decoding takes.
