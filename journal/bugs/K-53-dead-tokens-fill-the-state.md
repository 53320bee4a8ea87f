# K-53. Dead tokens fill the state for good

**Fixed.** Only the last 1,000 expired or revoked tokens stay on record.

## How it showed

Known from a reading of the code and the journal. A model that tested heavy use then issued 73,541. After all had expired, a query and a token both got 422.

## Cause

nothing removes a token, and each counts towards the largest backup. Cancelled queries likewise take room for the whole retention.

## Fix

A tick forgets those that have been dead for longest. A count was chosen over an age, so that a wrong clock forgets nothing in an ordinary cluster. Revoked administrators' tokens without an expiry go last, since a restore must know that a cluster's first token was revoked. A stream whose token is no longer on record ends.

## Test

`DeadTokensTest`.

## Cost

A forgotten token gets "not known" where it got "revoked". The audit log still has it.
