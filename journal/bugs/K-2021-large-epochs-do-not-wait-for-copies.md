# K-2021. With an aggregator away, a second failure could lose a report that a revision needed

**Open again for costly epochs,** whose first answers [do not wait for copies](#the-wait-has-since-left-the-first-answers-path). In a large fleet, that revision was then `degraded` inside its envelope, and took 30 s where 10 are promised. No answer was wrong.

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

## The wait has since left the first answer's path

A merge no longer waits for copies before it declares. The copies travel while it runs, and only its last step looks whether they have arrived, by the holdings that every coordinator announces anyway. That is two trips where the merge has taken three, and needs no acknowledgement.

| simulated, beside a paused switch; ms after the close | before | now | with no switch paused |
| --- | ---: | ---: | ---: |
| three sites, mean of seeds 1 to 8 | 348 | 312 | 318 |
| 8 MB at each aggregator, with copies held up for 700 ms | 1,192 | 389 | not measured |

**The look cannot go altogether.** If an answer is out while a report is only at its switch and its home, and both are then lost for good, nothing has what an `ok` revision needs ([K-11](K-11-late-reports-miss-their-revision.md#extensions)). So an epoch of under 4 MB at each aggregator still waits if its copies are slower than its merge, for up to 1 s after the close.

**A costlier epoch never waits.** Its closing frames are copied after its merge. Until they have arrived, the lasting loss of both a switch and its home can degrade that one epoch's revision. At full size the old wait ran out in every epoch that was read, so it had not closed that gap either. The gap is now wider, by up to those 600 ms. That was reasoned, and not measured.

The first version waited for a second holder of every report. With one of three voters dead, some reports have none, and each answer took a second. `PartialAnswersTest.aSlowSwitchIsRevisedOnTimeThoughAnotherDiesWithItsHome` caught that.

## Test

`PartialAnswersTest.firstAnswersOfACostlyEpochDoNotWaitForItsCopies` and `anAbsentSwitchDoesNotDelayALightEpochsFirstAnswers` fail with the old wait.

`LostReportsTest.soDoThoseOfALargeEpochWhileAnAggregatorIsAway` fails without the fix. It replaces a case of `LargeEpochTest`, which demanded that they do not wait.
`aCostlyEpochsRevisionsStayOkThoughOneHolderDies`, in the same class, is marked. It shows the gap that is open: its revision is `degraded`.
