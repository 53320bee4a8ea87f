# K-60. `query watch` missed the last revisions, and hung across a forced start

**Fixed.** It follows a cancelled query until the log has finalized its epochs, and says which epochs are lost.

## How it showed

It was in the record, and a model that tested the clients, and had not written them, reproduced it. It never showed a router's flood in the last four epochs. Across a forced start, `--epochs 4` said nothing and did not end.

## Cause

It counted first answers only, and awaited one for every epoch.

## Fix

The status has `first_revisable_epoch`. Until that has passed an answer which lacks switches, and its latest revision has been shown, the watch goes on. An overdue epoch that gets a 410 is named and passed over.

## Test

`ReadingAnswersTest.aWatchOfACancelledQueryShowsItsLastRevisionsAndEnds` and `aWatchSaysThatEpochsAreLostAndEnds`. Both cases were run again on real processes, and passed.

## Cost

With a switch missing, a watch ends a minute or two after the cancel. `--epochs` still counts first answers.
