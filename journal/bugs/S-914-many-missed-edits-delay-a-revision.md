# S-914. Each missed edit delayed a switch's revision

**Fixed.**

## How it showed

Found by a model that tested [PF-304](PF-304-lower-threshold-in-a-cut.md)'s fix and had not written it. A `device` filter was edited 50 times during a switch's cut, and the revision came 16.8 s after it.

## Cause

The scheduler sees no seals, so it tried every earlier measurement, in a merge each.

## Fix

A revision's merge tells it which versions of the plan the reports were made by. It tries only the measurements of those.

## Test

`OutagesTest.aSwitchThatMissedSixtyEditsIsRevisedInTime`.

## Cost

`MergeMessage` has a new field.
