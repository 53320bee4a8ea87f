# PF-503. A batch saved queries and replied only 429

**Fixed.** The 429 is the result of the entries that met it.

## How it showed

Found by a model that checked its record of requests against the promises, and had not written the code. An owner had nearly 10,000 refusals on record. Her next batch saved 50 queries, and its reply and retries were a bare 429.

## Cause

`Batch.save` threw the refusal for the whole request, and dropped the results so far.

## Fix

The entries of that draft which needed the log get the 429, and the others keep their results.

## Test

`BatchesTest.aBatchThatRunsOutOfKeysStillSaysWhatItSaved`.

## Cost

None.
