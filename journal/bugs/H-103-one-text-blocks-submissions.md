# H-103. One query text blocked submissions and cancels for minutes

**Fixed.** A condition takes time in proportion to its own length.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. One operator sent a batch whose one text left out 22,000 ports and then had 8,000 more conditions on that field. Seven others sent small batches. A ninth got no reply to a cancel in 150 s.

## Cause

`WhereClause` rebuilt the whole set of numbers for each condition. H-104 spread the wait to other users, and is still open.

## Fix

Each condition adds to the set of excluded numbers, whose complement is taken once.

## Test

`QueryTextTest.aConditionCostsNoMoreAfterALongListThanBeforeIt` compares allocation, not time. Before the fix, the same conditions took 675 MB in one order and 11 MB in the other. The case on real processes has not been rerun since the fix.

## Cost

None.
