# A-111. Renaming a query left its alert firing at Alertmanager

**Fixed.** An alert keeps the labels with which it fired.

## How it showed

Found by a model that tested the clients and had not written them. It was still firing 75 s after Highwater had resolved it.

## Cause

Alertmanager knows an alert by its labels, which had the query's newest name.

## Fix

The alert's track saves the name.

## Test

`AlertDeliveryTest.anAlertKeepsItsLabelsWhenItsQueryIsRenamed`. The case was run again on real processes, and passed.

## Cost

The name is saved with each firing alert.
