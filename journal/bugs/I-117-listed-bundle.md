# I-117. A listed bundle spoilt every epoch

**Fixed.** Its members are remembered.

## How it showed

Found by a model that tested the inputs and had not written them. One discarded sample a second was enough.

## Cause

Each sample had to show alone that it was from ingress.

## Fix

A port keeps the input that it last sampled on ingress.

## Test

`EdgeListTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

None.
