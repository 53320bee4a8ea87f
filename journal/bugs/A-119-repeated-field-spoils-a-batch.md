# A-119. A field given twice in one query failed its whole batch

**Fixed.** Only that query gets a 400.

## How it showed

Found by models that tested clients and bad input (H-111), and had not written the code. Three queries got 201, 400 and 201 alone, and one 400 as a batch.

## Cause

The parser that split the batch refused duplicates at any depth.

## Fix

It no longer looks for them inside the list. Each query's own parser still does. Copying raw bytes was rejected, since it would change the digests of batches whose keys are on record.

## Test

`BatchesTest.aFieldGivenTwiceSpoilsOnlyItsOwnQuery`.

## Cost

None.
