# X-4003b. `mitigate` started with a community that GoBGP refuses

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

With `NO_EXPORT`, the first attack got no route.

## Cause

That of [X-4003](X-4003-mitigate-announced-another-community.md).

## Fix

The same.

## Test

`RouteAttributesTest`.

## Cost

None.
