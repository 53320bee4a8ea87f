# O-104. Upgrading again after going back keeps the cluster's id

**Open.** If copies of format 2 data directories are upgraded a second time, the cluster has the same id as the first time, but other queries and answers.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. Under one id, `q-2` named two queries, and an answer changed.

## Cause

`LogFormat.tableFor` derives the id from the old history's number and the voters, so that disks agree without talking.

## A fix to try

Derive only the id's upper half, and take the lower from a random number in the log's first barrier. An order to join then matches on the upper half. This was drafted, but never compiled or run.
