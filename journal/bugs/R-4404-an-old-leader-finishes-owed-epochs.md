# R-4404. In a rolling upgrade, an old leader finishes the epochs that a switch owes to an upgraded home

**Fixed.** Found by a model that tested the fixes of backlogs and had not written them, on real processes.

## How it showed

One coordinator was upgraded, and the leader was of `eb42b7bc`. A switch whose home was the upgraded one was cut off for 27 s, on a link that carries 1.35 times its reports. All 6 epochs of the cut lacked it for good. At 1.6 times none was lost.

## Cause

A new home tells of its switches' backlogs only in `PeerHeartbeat.debts`, which an old leader does not read. `first_needed_epoch` no longer has them.

## Fix

While the cluster's wire version is 9, each upgraded coordinator also puts the first epoch that any switch owes into `first_needed_epoch`.

## Test

`ClaimedEpochsTest.aLeaderOfTheEarlierWireVersionIsToldOfABacklogInTheFieldThatItReads`, which removes the debts from every heartbeat.
