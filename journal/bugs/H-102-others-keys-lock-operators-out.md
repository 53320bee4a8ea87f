# H-102. One token's idempotency keys lock every operator out

**Fixed.** Keys of tokens with a quota are counted apart.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. An operator with one key on record got 429 for an edit, a list and a rule.

## Cause

`Outcomes.requireRoomFor` compares everybody's keys with the limit for tokens that have a quota.

## Fix

A kept outcome says whether its token had a quota, and only those count against the 50,000. The mark is set only by commands of edition 6, so an older log replays as it first did.

## Test

`IdempotencyKeysTest.anUnlimitedTokensKeysTakeNoRoomFromOperators`.

## Cost

Up to 50,000 more keys, 12 MB, if unlimited tokens fill their room first.
