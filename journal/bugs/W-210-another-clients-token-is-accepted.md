# W-210. An ID token that was issued to another client was accepted

**Fixed.** A token's `azp` must be this client, if it has one.

## How it showed

A lead from a model that reviewed the code and had not written it. A stand-in for the provider confirmed it. Tokens come straight from the provider, so it takes a provider that redeems another client's code.

## Cause

The library did not check `azp` in a token with one audience.

## Fix

`Provider.validated` checks it.

## Test

`ProviderTest.aTokenOfNobodyOrOfAnotherClientIsRefused`.

## Cost

None.
