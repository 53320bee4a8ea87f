# I-115. One misdated record kept a router missing

**Fixed.** Neither known cause misdates a record now.

## How it showed

Found by a model that tested the inputs and had not written them. A reboot or a sparse flow cost every later epoch that was judged.

## Cause

An old boot time, or a forgotten flow's first start, gave a great age.

## Fix

The boot is forgotten when numbers begin again. Flows are remembered for 85 s beyond the timeout.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

The table of flows fills sooner.
