# I-110. A router with one port was counted twice

**Fixed.** Only softflowd's direction is ignored.

## How it showed

Found by a model that tested the inputs and had not written them. Answers had 2,000 for 1,000.

## Cause

Equal interfaces passed for a probe.

## Fix

softflowd is known by its options or templates, whose layouts were read from the real program.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Another probe that calls one side egress is `missing`.
