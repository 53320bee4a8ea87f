# I-108. A router's clock that was visibly ahead was believed

**Fixed.** It may be 250 ms ahead.

## How it showed

Found by a model that tested the inputs and had not written them. Bursts were an epoch late at 0.9 s.

## Cause

Every header was allowed a second.

## Fix

Only those that flows are timed from still are.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

An exporter that rounds its header up beside absolute times is `missing`.
