# I-107. Records of no packets counted as distinct pairs

**Fixed.** They are skipped.

## How it showed

Found by a model that tested the inputs and had not written them. An unanswered scanner was listed with 1,000 sources.

## Cause

Every record was passed on.

## Fix

`FlowIntake.flow` drops them.

## Test

`MisleadingRecordsTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

None.
