# K-50. A slow webhook lost alerts, and a changed URL never heard `resolved`

**Fixed.** Requests grow while a webhook is behind, and an old URL hears the end of its alerts.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. A webhook that took 9 s heard of 6,345 floods of 13,500, with a retention of 60 s.

## Cause

A request had 500 alerts at most, so the rules fell behind the retention. Setting a destination forgot its old URL.

## Fix

A request doubles, up to 4,000 alerts, while full ones are accepted.

The log keeps a replaced webhook with the alerts that it holds, and `FormerWebhookQueue` tells it as each is resolved. Resolving them at once was rejected: a new secret in the URL leads to the same receiver, which would be told that a flood was over.

## Test

`AlertDeliveryTest.aWebhookThatIsBehindGetsLargerRequests` and `aReplacedWebhookHearsTheEndOfItsAlertsFromAnyLeader`. Both cases were run again on real processes, and passed. An earlier run of the slow one, on overloaded cores, lacked 450 floods, which is one epoch's. That was not traced.

## Cost

A request can have 2 MB. A webhook that takes the whole 10 s still falls behind above 2,000 alerts an epoch. An old URL that fails is tried for an hour, or until its destination is removed.

## Not traced

After the fix, one run on starved cores lacked the alerts of 450 floods of 13,500. A later run had them all.
