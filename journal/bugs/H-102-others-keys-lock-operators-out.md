# H-102. One token's idempotency keys lock every operator out

**Open.** After an unlimited token has made 50,000 changes with idempotency keys, operators get 429 for theirs.

## How it showed

Found by a model that tested heavy use and bad input, and had not written the code. An operator with one key on record got 429 for an edit, a list and a rule.

## Cause

By a reading: `Outcomes.requireRoomFor` compares everybody's keys with the limit for tokens that have a quota.

## Fix

None has been tried. Proposed: count those keys apart. That needs a new version of the rules, so that old logs replay alike.

## Test

None in the project yet.
