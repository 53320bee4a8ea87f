# W-209. An ID token with an empty subject gave a 500

**Fixed.** It is refused with a 401 that says why.

## How it showed

A lead from a model that reviewed the code and had not written it. A stand-in for the provider confirmed it.

## Cause

The library checks only that `sub` is there, and nothing after it expected an empty one.

## Fix

`Provider.validated` refuses a blank subject.

## Test

`ProviderTest.aTokenOfNobodyOrOfAnotherClientIsRefused`.

## Cost

None.
