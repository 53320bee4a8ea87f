# K-27. Losses that a router states seldom are in no bound

**Open.** If a router states its losses less often than every 85 s, answers are too low until its next statement.

## How it showed

Found by a model that reviewed the project's record and code. Statements 60 s apart gave half the truth.

## Cause

Epochs waited about 29 s for one.

## Fix

They now wait up to 89 s.

## Test

`MisleadingRecordsTest`; marked in `MiscountingExportersTest`. The cases that first showed it now pass on real processes, as do their controls.

## Cost

Later revisions for such routers.
