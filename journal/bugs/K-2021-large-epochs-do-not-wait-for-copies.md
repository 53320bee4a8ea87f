# K-2021. With an aggregator away, a second failure could lose a report that a revision needed

**Fixed.** In a large fleet, that revision was then `degraded` inside its envelope, and took 30 s where 10 are promised. No answer was wrong.

## How it showed

Found by [an independent tester](../runs/promises-with-moved-switches-and-hiccups.md), in the simulation, at `80951e99`. The build was changed so that every epoch counts as large.

Of five voters, one was down, and spare copies took 300 ms longer. Switch 0 was late until 16 s after the close. Just as the first answers were out, switch 1 died, and so did its home, which came back without its reports.

| build | seeds | first answers, in ms after the close | switch 0 is in all seven answers | `degraded` |
| --- | ---: | --- | --- | --- |
| large epochs, as they were | 2 | 174 to 248 | after 47 s | 4 and 5 of 7 |
| large epochs that wait for copies | 4 | 464 to 823 | after 17 s | none |
| small epochs, which still wait | 2 | 527 to 619 | after 17 s | none |

Every answer was true to the exact counts, and switch 1 stayed among its contributors.

## Cause

This is [K-202](K-202-switch-and-home-die-before-the-copy.md) again. Since `aff7d442`, while an aggregator was away, a large epoch's first answers [did not wait for spare copies](../storms-and-failures.md#while-a-site-was-away-answers-waited-for-copies-that-never-came).
Switch 1's report was therefore only at its home. Switch 0 could only [extend the answers](K-11-late-reports-miss-their-revision.md#extensions), which waits 30 s while an aggregator is away.

## Fix

They wait again, which gives the table's second row. That costs each answer about 600 ms while a site is away.
At full size the wait ran out at some aggregator in every epoch that was read, so there it narrows the gap and does not close it. How many copies it saved was not measured.

## Test

`LostReportsTest.soDoThoseOfALargeEpochWhileAnAggregatorIsAway` fails without the fix. It replaces a case of `LargeEpochTest`, which demanded that they do not wait.
