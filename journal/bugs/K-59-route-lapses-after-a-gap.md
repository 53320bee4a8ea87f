# K-59. After a gap, a route lapsed in mid-flood

**Fixed.** A lease is renewed as soon as its key is listed again.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. With `--for 160s`, the route lapsed for 43 s after a forced start.

## Cause

An alert that a gap had put in doubt got no lease until its `--for` had passed again.

## Fix

Only one that no answer has listed since the gap is held back.

## Test

`AlertDeliveryTest.anOldAlertGetsANewLeaseAsSoonAsItsKeyIsListedAgain`. The case was run again on real processes, and passed.

## Cost

None.
