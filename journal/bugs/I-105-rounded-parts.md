# I-105. Small flows were all rounded the same way

**Fixed.** Their end packets count at their own times.

## How it showed

Found by a model that tested the inputs and had not written them. 12,000 flows of two packets all fell in one epoch.

## Cause

Each flow was rounded alone, to the nearest packet.

## Fix

`FlowSpread` places the ends, and dithers the rest by the golden ratio. What is left of the rounding is not in the bound.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Not measured.
