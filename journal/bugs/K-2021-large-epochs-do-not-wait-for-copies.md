# K-2021. With an aggregator away, a second failure can lose a report that a revision needs

**Open.** In a large fleet, that revision is then `degraded` inside its envelope, and takes 30 s where 10 are promised. No answer is wrong.

## How it showed

Found by [an independent tester](../runs/promises-with-moved-switches-and-hiccups.md), in the simulation, at `80951e99`. The build was changed so that every epoch counts as large.

Of five voters, one was down, and spare copies took 300 ms longer. Switch 0 was late until 16 s after the close. Just as the first answers were out, switch 1 died, and so did its home, which came back without its reports.

| build | seeds | first answers, in ms after the close | switch 0 is in all seven answers | `degraded` |
| --- | ---: | --- | --- | --- |
| large epochs, as they are | 2 | 174 to 248 | after 47 s | 4 and 5 of 7 |
| large epochs that wait for copies | 4 | 464 to 823 | after 17 s | none |
| small epochs, which still wait | 2 | 527 to 619 | after 17 s | none |

Every answer was true to the exact counts, and switch 1 stayed among its contributors.

## Cause

This is [K-202](K-202-switch-and-home-die-before-the-copy.md) again. While an aggregator is away, a large epoch's first answers [no longer wait for spare copies](../storms-and-failures.md#while-a-site-was-away-answers-waited-for-copies-that-never-came) (`RevisionSafeguards.isTooLargeForTheSurvivors`).
Switch 1's report was therefore only at its home. Switch 0 could only [extend the answers](K-11-late-reports-miss-their-revision.md#extensions), which waits 30 s while an aggregator is away.

## Fix

None yet. Removing that condition gives the table's second row, and costs each answer about 600 ms while a site is away.
At full size the wait ran out at some aggregator in every epoch that was read, so it would narrow the gap there and not close it. How many copies it saved was not measured.

## Test

None is marked, since the simulation's epochs are never large. To repeat it, set `soloBytes` and `largeBytes` in `ReportLocations` to 1,000.
Then run `LostReportsTest.firstAnswersWaitForSlowSpareCopiesSoThatOneHolderMayDie` with seed 730010 and a delay of 300 ms. Crash another coordinator 9 s before the close, and restart the home after 3 s with its disk erased.
