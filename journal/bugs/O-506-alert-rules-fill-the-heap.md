# O-506. Alert rules could fill the heap

**Fixed.** The heap limits how many rules there are.

## How it showed

A model that tested heavy use, and had not written the code, once saw 10,893 rules on a query with 1,500 keys fill 1 GB.

## Cause

Rules were limited for each owner, and by a backup's size. Neither counts the 90 kB that a rule takes while it fires on 100 keys.

## Fix

A request already carries the room in its coordinator's heap, for queries and idempotency keys. That now limits rules too, with the same parts kept for light users and administrators.

## Test

`AlertRuleLimitsTest`. Without the fix it added all of its 5,000 rules.

## Cost

With 1 GB, operators share 3,072 rules, even if none of them ever fires. Saved rules all stay.
