# I-978. An old loss voided a `loses_nothing` that had just been added

**Fixed.**

## How it showed

Found by the model that fixed [I-972](I-972-one-sum-of-totals.md), and shown in virtual time. A switch hears only the template of totals, prints the line, and is restarted with it. The first statement has a loss from long ago, and the router stayed `missing`.

## Cause

The fix of [I-914](I-914-loss-over-a-restart.md) saved a sum of 0 for totals that it had never heard.

## Fix

The memo says whether every template had been stated. If not, only the scopes that it has are compared. A card that the last run never heard, of a template that it did, still voids the line with an old loss: a new process that has just lost looks the same.

## Test

`DeclaredLossesTest.anOldLossDoesNotVoidALineThatWasAddedBeforeItsFirstStatement`.

## Cost

None.
