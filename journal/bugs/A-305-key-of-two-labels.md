# A-305. A key of two labels, copied from a table, was shown as never listed

**Fixed.** A key is also matched as the table prints it.

## How it showed

Found by a model that tested the first fixes for alerts and had not written them. The key was `Acme, Inc Globex`.

## Cause

The fix of K-31 split it at the comma.

## Fix

`query history` compares the printed text too. Text that cannot be split in one way, and matches no listed key, is refused.

## Test

`ReadingAnswersTest.aKeysHistoryHasRatesOverWhatAWindowCoversSoFar` asks for that key, and `labelsThatCouldBeSplitInTwoWaysAreNotShownAsUnlisted` for the other kind. The case was run again on real processes, and passed.

## Cost

None.
