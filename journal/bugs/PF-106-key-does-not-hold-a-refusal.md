# PF-106. An idempotency key did not hold a refusal to its request

**Fixed.** Another body gets 409, and a refusal for the quota is final.

## How it showed

Found by a model that checked a record against every promise, and by one that tested clients (A-118). Neither had written the code. After a 422, a cheap query with that key got the old 422. A different batch was half carried out. A query that got 403 `over_quota` was saved by a retry.

## Cause

A refusal was kept without a digest of its request, and one for the quota was not kept. A batch compared its digest only with saved queries.

## Fix

`Outcomes.keepIfFinal` keeps both kinds, with digests of the body and of the query, so that the same query in other words is still a retry. A batch compares with its refusals too.

A retry's reply can still have present figures, such as a list's `queries`, and a repeated 422 has no offer (K-217).

## Test

`RefusedKeysTest`.

## Cost

A client that retried a 403 with the same key must use a new one. Such refusals now count against an owner's 10,000 keys.
