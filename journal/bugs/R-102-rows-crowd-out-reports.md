# R-102. In an outage, the last coordinator stopped storing reports with most of its memory free

**Fixed.** Only frames count against the room for an outage.

## How it showed

Found by a model that tested the report path and had not written it, at `0f1b7579`.

Two coordinators of three were killed for 90 s. The third stopped storing at 15 MB of reports, in a pool of 256 MB, and 9 to 11 of 17 epochs lacked their switches for good.

## Cause

`ReportStore.roomFor` counted all of the pool that was in use. Decoded rows took 51 of those 66 MB, and are freed only when half of the pool is used.

## Fix

The store counts the chunks that hold its frames, and `roomFor` subtracts only those. Rows already give way at half of the pool, before any frame does, so freeing them sooner was not needed.

## Test

`FullStoreTest.decodedRowsTakeNoneOfTheRoomForAnOutagesFrames` fails without the fix.

## Cost

In a long outage more rows are freed, and decoded again afterwards.
