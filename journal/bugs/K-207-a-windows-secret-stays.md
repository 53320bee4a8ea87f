# K-207. A window's hash secret never rotates

**Open.** A model that reviewed the project's record found it by reading. It has not been exploited.

## Cause

A pair counts once in a window only if its hash stays the same, so each day's secret inherits the one for windows. A sender who also reads answers can in time learn which pairs are never sampled.

## What a fix needs

None was built. [The options](../sliding-windows.md#the-hash-secret) each break something: a plain change degrades one window inside its envelope, and reporting under two secrets for a window doubles an uplink that must then always be reserved. Changing the secret only while no such window stands would pass the test, and protect no window.

A later look found one more, which was only reasoned. Replace the secret for one slice of the pairs at a time, one of 256 in every five minutes. A window then counts at most that slice twice, which raises a key's expected coupons by 0.4% and leaves its lower tail alone.
It needs a second hash in the switch's vector loops and its gate, a plan that says which slices have turned, and a new proof of the upper tail. A count that reports every pair could no longer be exact, and would have to keep the lasting secret.

## Test

`WindowSecretTest`, marked as expected to fail.
