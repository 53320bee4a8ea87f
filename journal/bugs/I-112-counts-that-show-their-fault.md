# I-112. Scaled, wrapped and non-IP counts were believed

**Fixed.** Each is skipped, put in the bound, or keeps the switch out.

## How it showed

Found by a model that tested the inputs and had not written them. Each kind was wrong in every epoch.

## Cause

Only overlong packets were looked for.

## Fix

Counts that are all multiples of the rate ([S-203](S-203-scaled-counts-of-few-samples.md)), or a visible wrap, make the switch `missing`. IP version 0 is skipped.
`FlowBytes` puts as many wraps of a 32-bit count into the bound as its packets have room for. They are taken to have up to 1,500 bytes, unless `max_packet_bytes` or a record shows more.

## Test

`MisleadingRecordsTest`, and `MiscountingExportersTest.aCountOfBytesThatMayHaveWrappedIsInTheBound` with `aCountOfBytesThatCannotHaveWrappedIsExact`. The cases that first showed it pass on real processes, as do their controls.

## Cost

An exporter that scales its counts is `missing`. With 32-bit counts, one record of over 2.9 million small packets widens sums of bytes.
