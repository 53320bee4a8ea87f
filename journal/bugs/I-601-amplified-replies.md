# I-601. Amplified replies passed for forwarded counts

**Fixed.**

## How it showed

Found by a model that tested the fixes for inputs and had not written them. Each request of 60 bytes had one reply of 1,400. With the line that `source check` printed, 8 answers of 8 were `ok` without the victim.

## Cause

The fix of [I-304](I-304-replies-equal-to-requests.md) let only more packets refute `out_counts_are_forwarded`.

## Fix

More bytes than a tunnel adds refute it too. The line covers only records whose counts are like their flow's, and `source check` prints it only if all are (`OutCounts`).

## Test

`MisleadingRecordsTest.theLineOnOutCountsCoversOnlyThoseThatAreLikeTheFlows` and `ExportSurveyTest.outCountsNeedALineOrAChangeUnlessTheyAreReplies`.

## Cost

What a policer lets through of a flow stays in the bound.
