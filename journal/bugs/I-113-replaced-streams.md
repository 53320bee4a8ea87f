# I-113. A stream that was gone kept its router missing

**Fixed.** It is forgotten once the stated number of others follow it.

## How it showed

Found by a model that tested the inputs and had not written them. One straggler from a former port was enough.

## Cause

Every stream was awaited for ever.

## Fix

`Exporters.retireReplaced` ends that, unless cards that worked side by side refute the number.

## Test

`StatedStreamsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

It needs `streams`, which a local exporter may lack.
