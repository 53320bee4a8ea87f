# K-201. A healthy switch was in no revision of the epoch in which an outage ended

**Open.** Once, a healthy switch was missing for good from the epoch in which an outage ended.

## How it showed

Found by a model that read what the journal admitted, in seed 104 of [a campaign](../runs/fault-tests-of-the-report-path.md).

## Cause

Not traced.

## Fix

None was aimed at it. Reports are now given up [only on evidence](../finished-epochs.md), but that seed was not run again.

## Test

No test shows it. `NoReportGivenUpTest` looks for such losses in the simulation, and has found none.

## Cost

None.
