# A-1202. A `mitigate` that was set up as an Alertmanager obeyed shares and limits

## How it showed

It was left open when [those were refused](../safe-route-rules.md) for declared destinations.

## Cause

The coordinators cannot tell the two apart, and their alerts named only other owners as a reason to wait.

## Fix

The annotation `unsafe_for_routes` gives every such reason, from the version of the query that last listed the key. `mitigate` holds those routes for approval. Refusing them outright would leave an operator no way to drop a real attack.

## Test

`AlertDeliveryTest.anUndeclaredMitigatorIsToldThatAShareListedTheKeyThoughAnEditHasReplacedIt`.
