# K-202. A revision is lost if a light switch and its home die before its spare copy is made

**Open.** If a contributor and its home both die within about a second of an answer that lacks another switch, that epoch can get no revision.

## How it showed

Found by a model that read what the journal admitted, in [K-11](K-11-late-reports-miss-their-revision.md).

## Cause

A light switch is [copied](../lazy-spare-copies.md) only once a merge begins without some switch, and no answer waits for that copy.

## Fix

None was built. Copying every frame at once is what the links of a large fleet could not carry, and waiting for the copies would put the deadline at their mercy.

## Test

None of its own: in the simulation the copy arrives before the answer. K-11's marked tests show the same loss of every copy.

## Cost

None.
