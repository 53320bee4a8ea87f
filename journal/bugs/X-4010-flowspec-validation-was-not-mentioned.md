# X-4010. The guide omitted the check by which routers reject Flowspec rules

**Fixed.** Found by a model that checked Highwater against the programs around it, and had not written it.

## How it showed

It was read in RFC 8955: a rule must come from the originator of its destination's route.

## Cause

The shipped speaker originates no such route.

## Fix

The guide says what to set. No router was tried.

## Test

None.

## Cost

None.
