# K-36. An outage's epochs can take over the promised 13 s

**Open.** After an outage of about an hour, or a shorter one on starved cores, its epochs are published later than 13 s after the majority's return. None is lost by that.

## How it showed

Found by a model that read what the journal admitted: [a campaign](../runs/campaign-with-fixed-seats.md) had them after 26 to 28 s.

## Cause

A backlog is merged three epochs at a time, or one when processors are short, and rests around each close so that new epochs are on time. Its time therefore grows with the outage.

## Fix

None. Any fixed time fails for some length of outage, and merging more at once would put new epochs' deadlines at risk.

## Test

`OutagesTest.theEpochsOfSixMinutesOutageArePublishedWithin13Seconds` passes, and `soAreThoseOfAnHours` is marked as expected to fail. On real processes, an outage of six minutes was published 7.9 s after the majority was ready, in one run.

## Cost

None.
