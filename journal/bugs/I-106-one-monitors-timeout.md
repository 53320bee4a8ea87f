# I-106. One monitor's timeout was taken for all

**Fixed.** A timeout must be stated.

## How it showed

Found by a model that tested the inputs and had not written them. An IPv6 flood was unlisted in 8 epochs of 8.

## Cause

Two records of one flow passed for proof about the whole stream.

## Fix

That inference is deleted. Records can only lengthen the wait.

## Test

`HeldFlowsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

A router that states none needs `active_timeout_ms`.
