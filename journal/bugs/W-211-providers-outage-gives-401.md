# W-211. A provider's outage was reported as a refusal

**Fixed.** It gives a 503.

## How it showed

A lead from a model that reviewed the code and had not written it. A stand-in for the provider confirmed it: its 503 became a 401.

## Cause

Every reply but a success was taken for a refusal, and a failure to fetch the provider's keys for an invalid token.

## Fix

A 5xx, a 429 and a failure to fetch the keys take the path of a provider that cannot be reached.

## Test

`ProviderTest.aProvidersOutageIsNoRefusal`.

## Cost

None.
