# A-819. Sign-on kept the token in the browser, though Remember was not ticked

**Fixed.** The box holds for both ways of signing in.

## How it showed

Found by a model that tested the clients and had not written them. After the tab was closed, a new one was signed in. The same runs showed that `highwater login` kept its interval after a provider's `slow_down`.

## Cause

Sign-on always stored its token in local storage. The coordinator replied to `slow_down` as to any other wait.

## Fix

The choice is kept through the trip to the provider. The 202 has `slow_down`, and `login` then adds 5 s.

## Test

`SignOnIT`, with and without the box, in a browser against Keycloak. `ProviderTest.aRequestToSlowDownIsToldFromAWait`.

## Cost

Without the box, each new tab signs on again.
