# L-5. A forced start or a restored snapshot published epochs again, with other content

**Contained under another cluster id.** See [the end](#outcome). At `d24b93b8` this remained. If the forced coordinator's clock and most of the others, the switches' included, have gone back together by more than the outage lasted, a forced start or a restore publishes epochs again, with other content. *No fix is possible.*

## How it showed

Found by an independent review of the log and the saved state, at `71beb445`.

An answer was read as `ok` with one key. After a forced start, the same query, epoch and revision was `no_data`.

## Cause

The epochs between the surviving state and the present stayed open, so the new history answered them.
A first fix closed them up to the clock of the coordinator that was forced. If that clock was behind by more than the outage lasted, the rest were still published again.
Its plan also took a lower version than the lost one, so seals that were measured by the lost plan could have counted for it.

## Fix

`ClusterState.beginHistory` finalizes every epoch that begins before the switches can have the new plan, and saves that range.
The answers that survived stay readable, and any other in the range is a 410. Alert rules pass over the range, so they do not wait for it.

The start is then *unconfirmed*, and the state keeps no answer. `StartConfirmation`, on the leader, takes the median of the clocks of the switches and coordinators that it hears, and works out when the start really was.
Once the cluster's time has passed that moment, a command ends the wait. If the start's clock was over 2.5 s behind, the command also closes the epochs up to [the present](L-38-slow-forced-start.md) for the old queries, and raises the plan's version and the ids again.
No command closes an epoch that is still to come, so switches that are wrong or hostile can only delay answers, and only until they are outvoted. A backup that is restored into a cluster of fewer than three voters is checked in the same way.

If the forced clock and most of the others have all gone back together, nothing that the cluster can hear need differ from a start at that earlier time.
Take one surviving disk, and let every process restart. In one world the lost history published until 12:02, and all clocks then went back to 12:00. In another it ended at 11:59, and the clocks are right.
Every disk, clock and message is the same in both. The second must be given answers from 12:00 on, so the first is given them too. Closing a fixed number of further epochs fails for a longer step.
A minority of right clocks changes nothing, since in the second world they are clocks that are ahead, and one of those must not stop all answers.
Switches that keep running through the step could say which epoch they last sealed. That would narrow the case but not close it, and was not tried.

## Test

`HistoriesIT` in `system-tests` runs real processes. In `theSwitchesKeepASlowClockFromPublishingAnEpochAgain` the forced coordinator is 25 s behind and stays alone. In `andAnswersGoOnOnceTheOthersOutvoteThatClock` it is a day behind. Both published the lost epoch again before the confirmation was added, and pass.
`lab chaos --kinds forced-start` passes, and at 71beb445 it finds an id given out twice and 140 failures of `FINAL`.
`StartConfirmationTest` has switches that are ahead, and one that is slow and comes first. Its case `norIfTheyWentBackToo` shows what remains, and is marked as expected to fail. `SavedStateFaultsTest` and `AlertDeliveryTest.anAlertIsResolvedAcrossTheEpochsThatAForcedStartClosed` cover the state.
The original case was run again after the first fix, on a lab of three coordinators, and all seven of its checks passed.

## Cost

The epochs of the outage, and up to two more, never get an answer. After a forced start nothing is published until a switch or another coordinator has been heard for 2 s, which is normally before the first answer is due.
If half of the clocks or more are ahead, answers wait until the cluster's time reaches them or more coordinators return, and are then published late.
A coordinator that restarts before the confirmation closes the epochs until then too. The log has a new command, and snapshots have new fields.

## Outcome

A forced start makes [a new cluster](../new-clusters.md). If every clock has gone back, it still publishes those epochs, but under its own id, and no client or token follows it unawares. `HistoriesIT.anEpochThatIsPublishedAgainAfterEveryClockWentBackIsAnotherClusters` shows that, and `theSwitchesKeepASlowClockFromPublishingAnEpochAgain` the case with right switches.
