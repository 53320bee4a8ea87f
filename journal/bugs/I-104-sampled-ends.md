# I-104. Sampled flows were moved towards their middles

**Fixed.** First and last samples count at their own times.

## How it showed

Found by a model that tested the inputs and had not written them. 3,000 steady flows were wrong in 6 epochs of 6.

## Cause

The two samples with known times were spread too.

## Fix

`FlowSpread` puts one at each end.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

A record's part differs from an even one by up to two samples.
