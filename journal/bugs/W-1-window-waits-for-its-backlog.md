# W-1. A window's newest answer waits for its backlog

**Open.** After an outage, a query with a window is late until all of the outage's epochs are merged. Other queries are on time, and nothing is lost or wrong.

## How it showed

`lab sim --scenario WINDOWS`: 4 of the first 130 seeds had a late answer, 3.7 to 6.6 s after its close in the three that we read.

## Cause

What a revision 0 counts must be in all later windows. So a window's first answers go in the order of their epochs, one merge and one commit for each.

## What was done

That backlog now goes first, runs through a close, and waits for no resent report once an epoch with a deadline is near (`MergeScheduler.catchUpWindows`).
Those three seeds pass. Of 70 seeds with only outages, 4 still fail, by up to 1.8 s. Each has a cold start after 25 to 60 s, and where we looked a merge took 0.4 to 1.4 s.

## What was not

- **Publish the newest window with gaps.** The earlier epochs' revision 0 would then have to be empty, which breaks the promise to healthy switches, and loses for good the epochs that are too old to revise.
- **Merge three epochs at once, and hold their panes until their turn.** It would be up to three times as fast. An outage that is long enough would still be late.

`OutagesTest.aWindowIsOnTimeAndWholeAfterHalfAnHoursOutage` is the marked test.
