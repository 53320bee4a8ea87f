# O-104. Upgrading again after going back keeps the cluster's id

**Fixed.** Half of an upgraded cluster's id is drawn at random, in its log.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. Under one id, `q-2` named two queries, and an answer changed.

## Cause

`LogFormat.tableFor` derives the id from the old history's number and the voters, so that disks agree without talking.

## Fix

Only the upper half is derived, and the disks find each other by that. The lower half is a random number in the log's first barrier. Answers and replies show both, and an order to join matches on the upper half. Clusters that `0f1b7579` upgraded keep their ids.

## Test

`UpgradeIT.aCopyThatIsUpgradedAgainGetsAnotherId`.

## Cost

A restarted coordinator of such a cluster names no id until it has applied that barrier again, or loaded a later snapshot. A format 2 disk whose cluster `0f1b7579` upgraded without it needs `coordinator join`.
