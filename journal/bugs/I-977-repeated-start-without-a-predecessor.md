# I-977. A repeated start without a known predecessor costs all open epochs

**Open.** A router that repeats its flows' starts can be `missing` for up to about two active timeouts after its switch starts or an export is lost.

## How it showed

Found by a model that traced a survey of 60 random routers ([record](../runs/inputs-traced-and-surveyed.md)). Three without a lost export missed their first 6, 3 and 2 epochs, which began 20 s after they were first heard. A fourth was still out 50 s after an outage.

## Cause

Such a record begins where its flow's last one ended. If that one was not heard, `RepeatedStarts` cannot tell over which epochs its packets flowed.

## Fix

None was tried. Taking the stated timeout for its length would be wrong wherever the real one is longer. Putting the whole record into each epoch's bound would be sound, and would keep the router in the answers where such flows are small.

## Test

`HeldFlowsTest.aRecordWithARepeatedStartCostsNoLaterEpochIfItsLastOneWasNotHeard` is marked, and `aRecordWithARepeatedStartBeginsWhereItsLastOneEnded` is its control.

## Cost

No answer was wrong.
