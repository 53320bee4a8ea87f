# Q-1302. In a busy cluster the overview's queries were edited back and forth

## How it showed

With 95 queries on steady traffic, the overview's four lists reached version 8 in about 100 s, which is one edit at every look. Their threshold had begun at 5.6 MB and ended at 75 MB. Each fall restarts a window.

## Cause

A choice was useful only while a quarter of each budget stayed free, and what was free included the very queries that were being chosen again. Fine thresholds crossed that line and were made coarse. That freed the room, so the next look made them fine.

## Fix

The line is gone ([Q-1301](Q-1301-chosen-threshold-above-its-ceiling.md)). An edit may always take what it releases, so a useful threshold that stands is chosen again. The same run then ended with every query at version 1.

A pause between edits would only have slowed the swing.

## Test

`QueryChoiceTest.aQueryThatStandsInANearlyFullClusterIsChosenAgainAsItWas`.
