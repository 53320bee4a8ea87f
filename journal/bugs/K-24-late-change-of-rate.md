# K-24. A late change of rate scaled a long flow wrongly

**Fixed.** The rate must be stated after the flow, or promised.

## How it showed

Found by a model that reviewed the project's record and code. A flood read 2.6 times too high.

## Cause

When time was up, earlier options were accepted.

## Fix

That exception is deleted, and `source check` prints `sampling_rate` where it is needed.

## Test

`HeldFlowsTest`, `ExportSurveyTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Timeouts and options of 60 s need `sampling_rate`.
