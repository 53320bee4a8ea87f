# O-202. `query apply` announced a route again that an operator had withdrawn

**Fixed.** A rule inherits its predecessor's decisions.

## How it showed

Found by a model that tested the operator's tools and had not written them. Adding `EARLY` replaced the query, and `mitigate list` showed the route as both withdrawn and announced.

## Cause

Decisions are kept by rule, and the rule's copy had none.

## Fix

The copy names the rule that it `succeeds`. A withdrawal passes to any alert with the same key or overlapping traffic, and an approval only to the same traffic.

## Test

`AlertDeliveryTest.aDecisionPassesToTheRulesSuccessorForThatKeyAlone` and `KeyTrafficTest`. The case was written anew from its description, and passed at a real `gobgpd`.

## Cost

None.
