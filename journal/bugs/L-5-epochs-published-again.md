# L-5. A forced start or a restored snapshot published epochs again, with other content

## How it showed

An answer was read as `ok` with one key. After a forced start, the same query, epoch and revision was `no_data`.

## Cause

The epochs between the surviving state and the present stayed open, so the new history answered them.

## Fix

`ClusterState.beginHistory` finalizes every epoch that begins before the switches can have the new plan, and saves that range.
The answers that survived stay readable, and any other in the range is a 410. Alert rules pass over the range, so they do not wait for it.

## Test

`SavedStateFaultsTest.aNewHistoryNeverPublishesAnEpochThatTheLostOneMayHave`, `AlertDeliveryTest.anAlertIsResolvedAcrossTheEpochsThatAForcedStartClosed`,
and `HistoriesIT` in `system-tests`, on real processes.
The tests fail without the fix. The original case was run again on a lab of three coordinators, and all seven of its checks passed.

## Cost

The epochs of the outage, and up to two more, never get an answer. The range rests on the clock of the coordinator that is forced. Snapshots have a new field.
