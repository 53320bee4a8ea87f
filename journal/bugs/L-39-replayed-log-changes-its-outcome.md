# L-39. An earlier build's log had another outcome when it was replayed

## How it showed

Found by an independent tester of the fixes for restores and alerts ([record](../runs/testing-the-fixes-for-restores-and-alerts.md)).

A restore and a destination's removal were saved by `b0019b40`. After an upgrade to `bb843fd0`, the destination was back, a list had other contents, and another switch was enrolled.

## Cause

The fixes of A-18, A-20, A-25 and A-29 applied to requests of edition 3 of the rules, which that build already wrote.

## Fix

They now apply from edition 4.

## Test

`SavedStateFaultsTest.aRestoreThatUndidAnEnrolmentInAnEarlierReleasesLogKeepsItsOutcome` fails without the fix.

## Cost

None.
