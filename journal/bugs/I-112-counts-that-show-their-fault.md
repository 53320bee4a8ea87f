# I-112. Wrapped counts can be believed

**Open.** A flow's 32-bit count of bytes that wraps to 20 bytes a packet or more reads too low.

## How it showed

Found by a model that tested the inputs and had not written them. Scaled counts, wrapped counts and frames without IP were wrong in every epoch.

## Cause

Only overlong packets were looked for.

## Fix

Thirty different counts that are all multiples of the rate, or a visible wrap, make the switch `missing`. IP version 0 is skipped. Bounding every count that could have wrapped would degrade all floods of small packets, and was not built.

## Test

`MisleadingRecordsTest`; marked in `MiscountingExportersTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

An exporter that scales its counts is `missing`.
