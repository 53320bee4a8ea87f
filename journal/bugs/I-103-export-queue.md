# I-103. A flow in a growing export queue was left out

**Fixed.** The wait follows the queue.

## How it showed

Found by a model that tested the inputs and had not written them. A long flow was unlisted in 2 epochs of 4.

## Cause

Only an age beyond the present wait was heeded.

## Fix

The time by which a record outstays its timeouts is added to the wait.

## Test

`HeldFlowsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Later revisions, or none, while the queue lasts.
