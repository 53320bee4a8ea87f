# I-117. A listed bundle spoilt every epoch

**Fixed.** Its members are remembered.

## How it showed

Found by a model that tested the inputs and had not written them. One discarded sample a second was enough.

## Cause

Each sample had to show alone that it was from ingress.

## Fix

A port keeps the input that it last sampled on ingress.

## Test

`EdgeListTest`. The case was not confirmed on real processes after the change.

## Cost

None.
