# L-112. A late retry of a cancel got 200 with `q-0`

**Fixed.** It gets 410, as it does without a key.

## How it showed

Found by a model that tested the log and had not written it. A cancel was repeated with its idempotency key after the query had passed its retention. The reply was `{"id": "q-0", "last_epoch": 0}`.

## Cause

The outcome outlived the query, and `Queries.cancel` decoded the absent query.

## Fix

An outcome without its query is a 410.

## Test

`QueriesTest.aCancelThatIsRepeatedPastRetentionSaysSo`.

## Cost

None.
