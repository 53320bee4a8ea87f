# K-36. An outage's epochs can take over the promised 13 s

**Open.** An outage's epochs are published later than 13 s after the majority's return if merging them takes the processors longer than that. None is lost by it.

## How it showed

Found by a model that read what the journal admitted: [a campaign](../runs/campaign-with-fixed-seats.md) had them after 26 to 28 s.

## Cause

A backlog was merged three epochs at a time, however small they were, so the processors mostly waited for messages. It also rests around each close, so that new epochs are on time.

## Fix

`MergeScheduler` weighs each merge by its queries, switches and bytes, and runs up to 64 small ones in place of three of full size. When processors or links are short, it still runs one.

**The rest cannot be fixed.** Every epoch of an outage is owed an answer to every query, and each must be computed and stored. That work grows with the outage, so any fixed time fails for some length.

## Test

`OutagesTest.theEpochsOfAnHoursOutageArePublishedWithin13Seconds` failed, and passes. `theEpochsOfAnHoursOutageArePublishedWithin13SecondsOnOneSlowProcessor` is marked as expected to fail.

## Cost

Up to 64 small epochs are decoded at once.
