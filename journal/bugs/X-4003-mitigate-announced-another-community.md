# X-4003. `mitigate` announced another community than it was given

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

`--community 64512:100:666` reached the peer as `64512:100`.

## Cause

The text went to GoBGP unchecked, which takes any two numbers in it.

## Fix

`RouteAttributes` checks communities and next hops at the start, in a dry run too, and `mitigate` exits with 2.

## Test

`RouteAttributesTest`.

## Cost

None.
