# C-105. The search of Access missed revocations

**Fixed.** The search matches an action as it is shown, and the owner of a revoked token.

## How it showed

Found by a model that tried the console in a browser and had not written it. A search for *Revoke token* found nothing, and one for the token's owner missed the revocation.

## Cause

It matched the entries' raw values: `revoke_token`, and the token's id.

## Fix

It was mended in `43ab4b1a`, without a test.

## Test

`ConsoleAccessIT.aRevokedTokensSecretGoesAndItsRevocationIsFound`.

## Cost

None.
