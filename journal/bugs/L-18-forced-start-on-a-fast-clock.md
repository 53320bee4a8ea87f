# L-18. A forced start on a fast clock closed epochs that were still to come

**Fixed.** At `d24b93b8` this remained. If a backup is restored on a fast clock into a cluster of one or two voters, the restore's reply names a `first_epoch` by that clock. So do reads of the restored queries and lists, until that clock is put right or outvoted. Their answers then begin long before that epoch.

## How it showed

Found by a developer at work on another bug.

This was found by reading, beside L-5. If the coordinator that was forced to start had a clock a day ahead, no query got an answer for a day, though the others had returned with right clocks.
Its ticks also dropped the surviving answers early.

## Cause

The new history finalized every epoch up to its one clock, and nothing could undo that.

## Fix

While the start is unconfirmed, as [L-5](L-5-epochs-published-again.md) describes, ticks finalize and drop nothing. With fewer than three voters, it also stays unconfirmed while the cluster's time is over a minute ahead of half of all clocks.
If the start's time is still to come when it is confirmed, the epochs from the present on are opened again. No history can have published them.

Changes get a 503 while other clocks put the cluster's time that far ahead, and until the epochs that it closed are open again. A query that was added then used to begin by the fast clock, for good.

What was saved before any other clock was heard still did, as a restored backup always is. So the confirmation now brings such queries, lists and alert rules forward to the present, in a plan of a new base.
No history can have published the epochs that they gain. A retry still gets its first 201, and an alert rule notes no progress before its query's first answer.
The time of the last change of the fleet is brought forward too, or the log would keep answers whose makers had missed later enrolments.
Two starts were not checked at all, and now are: the restore of a backup with no query, which closed the next day's epochs for good, and a forced start before the first query.

The first form of this fix had a race. It believed a fast cluster time as soon as the log had three voters again, which can be seconds before their clocks are heard on the peer ports. The next day's epochs were then closed after all.
`HistoriesIT.asTheyDoAfterAFastOne` failed so once, and again in one of twelve runs on overloaded cores. Three voters must now have had a majority on the peer ports for 2 s, which `StartConfirmationTest.aFastClockIsNotBelievedJustBecauseTheLogHasThreeVotersAgain` shows.

A new reader tried to break that last change, by reading, and could not. A majority on the peer ports of two voters or more always has the slower half's time.
Only a thread for reports that stands still from before the second voter joins until 2 s after the third would still show the lone clock. Two fast clocks among the first three of five voters are believed, as they would be in a cluster of three.

That reader broke the rest of the fix in two ways, which are fixed. The fast clock won a tie, as with a single switch, and the next day's epochs were closed for good. A tie now waits.
And a start with no query standing was not checked at all, though its ticks closed and dropped four epochs each. After five minutes of that, a new query began 14 minutes after its 201. Such a start now waits too.
If the cluster has never had a query, it closes nothing instead. It used to close epoch 0, after which no hash secret was dropped until the first answer.

A third reader found that a confirmation which was held up for 15 s or more took what a right clock had saved meanwhile for a fast clock's, and moved it to past epochs. A confirmation now names the plan that its sender had. If that has changed, and the log's time is over an epoch past its own, it does nothing and is sent again.

Replies still named epochs by the fast clock until another was heard, and a retry must repeat its reply. A query that was added then had answers long before the `first_epoch` of its 201.
One that was cancelled went on until its distant `last_epoch`, though admission had freed its room.
So adding a query, cancelling one and saving a list now get a 503 while the start is unconfirmed, and a change that was pending at the start gets its first epoch only afterwards. A retry of what was saved before still gets its reply.
Changes that name no epoch go ahead, since a switch may have to be enrolled before any clock can be heard.
An independent tester found that a cancel got past this, if it was waiting for a leader when the start was forced. The check was made once, before that wait. `CommandSubmitter` now makes it before every attempt.

**What remains.** A restore cannot wait in the same way, since it is what enrols the switches whose clocks would be heard. Its reply, and reads of what it restored, could leave `first_epoch` out until the start is confirmed.
That changes the API, and was not tried.

## Test

`StartConfirmationTest.norDoesItIfItsConfirmationIsHeldUpWhileChangesAreSaved` failed before that last fix. The five tests after it have the replies to a new query, a cancel, a list and a pending query, and each failed before its fix.
`norIsOneWhoseCancelWasWaitingWhenTheStartWasForced` is the one with the waiting cancel.
`whatNamesNoEpochIsSavedBeforeAnyOtherClockIsHeard` is the healthy case. `aRestoreNamesNoFirstEpochButTheRealOne` is marked, and shows what remains.
The API can no longer save a query or a list under an unconfirmed start, but an old log can hold one. The tests of those now save them before the start, or straight to the log.

The tie and the two idle starts have `StartConfirmationTest.aFastClockDoesNotWinATieWithOneSwitch`, and `aClusterThatWasForcedByAFastClockWithNoQueryStandingBeginsItsQueriesInTime` and `oldSecretsGoAfterAForcedStartThatCameBeforeTheFirstQuery` in `SavedStateFaultsTest`. Each failed before its fix.
`StartConfirmationTest.changesWaitOnlyWhileTheirEpochsWouldBeFarAhead` and the test on real processes below have the 503.

`aBackupThatIsRestoredByAFastClockBeginsInTime` and the four tests after it have what is brought forward, with `AlertsTest.aRuleThatIsRestoredByAFastClockFiresOnceThatIsPutRight`,
and `HistoriesIT.aBackupThatASoleFastClockRestoredIsAnsweredOnceThatIsPutRight` on real processes. Each failed before its fix. So did `StaleAnswersTest.anAnswerThatMissedAnEnrolmentIsRefusedAfterAFastStartHadStampedAnother`. `aRightClockMovesNothing` is the healthy case.

`StartConfirmationTest.aFastClockDropsNoAnswerAndClosesNoEpochThatIsStillToCome`, and `HistoriesIT.asTheyDoAfterAFastOne` in `system-tests`, on real processes. The latter waited in vain for an answer before the fix, and passes.

## Cost

If half of all clocks are over a minute behind after a forced start, answers and most changes wait until those are put right or three coordinators vote. The answers would have had no contributors.

After every forced start, and every restore with fewer than three voters, no query can be added or cancelled and no list saved until another clock has been heard for 2 s. That holds with a right clock too, and for a sole coordinator until its first switch connects.

Until another clock is heard, nothing expires, even in a cluster with no query.
Three saved messages have new fields. An old log is replayed as it was first applied.

## Outcome

A restore makes [a new cluster](../new-clusters.md), which names no epoch before `Begin`. That waits until the voters' and the switches' clocks agree, and a sole voter waits for a switch. `HistoriesIT.aBackupThatASoleFastClockRestoresBeginsOnceThatIsPutRight` tests it.

## A restore through the API

`POST /v1/restore` still named its first epoch at once, by the cluster's time. A sole voter that has heard no switch is its own second witness, and the restore is often what enrols the switches.
If its clock is a day fast, the restored queries have no answer for a day, even once the clock is put right. On real processes, `first_epoch` stayed 17,278 epochs ahead, and the present was 410. No answer is wrong. To mend it, empty the data directory and restore again.

**This is worse than `d24b93b8`,** which brought those queries forward. [A second reader](../runs/second-reading-of-restated-tests.md) found it, because its tests had been restated with the offline command.
`NewClusterTest.aBackupThatASoleFastClockRestoresThroughTheApiBeginsOnceThatIsPutRight` was marked. With the switches heard, the restore is refused until the clock is right (`HistoriesIT.aRestoreThroughTheApiWaits…`).

Two fixes were considered, and neither was built. Having that restore await `Begin` takes the whole API away until a switch connects, with a right clock too, and makes the reply's `first_epoch` false. Refusing it breaks the documented restore into an empty cluster of one.

## How that was closed

A third way needs neither. A sole voter that has heard no switch marks its restore *provisional*. The backup is loaded at once, so its switches are enrolled and the API stays up.
But the log takes no answer, no tick and no change that names an epoch until `Begin`, which waits for a second clock. The state machine itself refuses these, so no request can slip past a check made earlier.

| `Begin` finds the restore's time | what happens |
| --- | --- |
| still to come | Queries, lists and alert rules are brought forward to the present. |
| up to an hour ago | Nothing moves. With a right clock, the reply's `first_epoch` is true, and the epochs before the first switch are `no_data`. |
| earlier | The epochs between are closed, as after a forced start. The log cannot tell a slow clock from a long wait, and a clock at 1970 would owe 360 million empty epochs. |

The reply says `"provisional": true`. Leaving `first_epoch` out instead would have broken scripts on right clocks.
`NewClusterTest.aRestoreByOneClockFixesNoEpochUntilAnotherIsHeard` has the three cases, and the marked test passes. It gained one line, which makes its sole voter the leader: it had followed an absent node, and so could give no command.
