# I-111. Two exports of the same traffic were added up

**Fixed.** `streams` is exact.

## How it showed

Found by a model that tested the inputs and had not written them. NetFlow v9 beside IPFIX gave 2,000 for 1,000.

## Cause

Only too few streams were looked for.

## Fix

The switch is `missing` while more carry traffic.

## Test

`StatedStreamsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

A number that was too low must be corrected.
