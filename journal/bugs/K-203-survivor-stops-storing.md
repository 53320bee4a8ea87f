# K-203. In a simulated outage the one working coordinator stopped storing after 42 s

**Fixed.** That seed now keeps every promise.

## How it showed

Found by a model that read what the journal admitted: in seed 165 of `FULL_LINKS`, send buffers overflowed in an outage of 62 s.

## Cause

Most likely that of [R-102](R-102-rows-crowd-out-reports.md), which has the same symptom. The fixes were not tried one by one.

## Fix

That of R-102.

## Test

`FullStoreTest.decodedRowsTakeNoneOfTheRoomForAnOutagesFrames`. `lab sim --seeds 165 --scenario FULL_LINKS` passes.

## Cost

That of R-102.
