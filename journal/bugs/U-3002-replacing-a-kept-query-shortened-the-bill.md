# U-3002. Replacing a kept query silently shortened the bill

**Fixed.** Found by a model that used Highwater as a new operator would.

## How it showed

`KEEP 40d` became `KEEP 90d`, and ten steps under that name became none.

## Cause

A replacement has a new id and series, and the plan said only `replace`.

## Fix

`apply` refuses unless `--cancel` names the query, and then prints the id under which the old series stays.

## Test

`RefusedChangesTest.aKeptSeriesEndsOnlyIfItsQueryIsNamed`.

## Cost

A series is still not carried over to the replacement.
