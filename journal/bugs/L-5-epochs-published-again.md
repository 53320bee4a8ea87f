# L-5. A forced start or a restored snapshot published epochs again, with other content

**Open.** If the coordinator that is forced to start, or that restores a snapshot, has a clock that is behind by more than the outage lasted, it publishes the epochs in between again. Check its clock first.

## How it showed

An answer was read as `ok` with one key. After a forced start, the same query, epoch and revision was `no_data`.

## Cause

The epochs between the surviving state and the present stayed open, so the new history answered them.

## Fix

`ClusterState.beginHistory` finalizes every epoch that begins before the switches can have the new plan, and saves that range.
The answers that survived stay readable, and any other in the range is a 410. Alert rules pass over the range, so they do not wait for it.

Nothing has been tried for a slow clock. The forced coordinator is the only voter, so its clock is the cluster's, and its disk says nothing of how far the lost history went.
The switches' clocks could extend the range before the first answer is due. That needs a new command, and a rule by which a few wrong or hostile switches cannot close future epochs.

## Test

`SavedStateFaultsTest.aNewHistoryNeverPublishesAnEpochThatTheLostOneMayHave`, `AlertDeliveryTest.anAlertIsResolvedAcrossTheEpochsThatAForcedStartClosed`,
and `HistoriesIT` in `system-tests`, on real processes.
The tests fail without the fix. The original case was run again on a lab of three coordinators, and all seven of its checks passed.
`SavedStateFaultsTest.norDoesOneThatIsBegunByASlowClock` is marked as expected to fail.

## Cost

The epochs of the outage, and up to two more, never get an answer. The range rests on the clock of the coordinator that is forced. Snapshots have a new field.
