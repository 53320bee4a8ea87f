# K-207. A window's hash secret never rotates

**Open.** A model that reviewed the project's record found it by reading. It has not been exploited.

## Cause

A pair counts once in a window only if its hash stays the same, so each day's secret inherits the one for windows. A sender who also reads answers can in time learn which pairs are never sampled.

## What a fix needs

None was built. [The options](../sliding-windows.md#the-hash-secret) each break something: a plain change degrades one window inside its envelope, and reporting under two secrets for a window doubles an uplink that must then always be reserved. Changing the secret only while no such window stands would pass the test, and protect no window.

## Test

`WindowSecretTest`, marked as expected to fail.
