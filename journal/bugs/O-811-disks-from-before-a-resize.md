# O-811. Disks from before a resize went on under the old id

**Fixed.** A switch keeps the last receipt of each of its last eight clusters, so those disks wait for an operator.

## How it showed

Found on real processes by a model that tested the operator's tools and had not written them. It copied the data directories, added a query, resized the cluster, and put the copies back. The switches ran throughout.
Under the old id, the query was 404, its id was given out again, and an `ok` answer became `no_data`.

## Cause

A switch kept one [receipt](L-25-removed-voters-revive-an-old-log.md#switches-as-witnesses), and the new cluster's replaced the old one's. A forced start and a restore did the same.

## Fix

A switch keeps and shows one for each cluster. The other way was to have a roll call wait if most receipts are of another cluster. That would also stop a sound cluster whose switches a mistaken forced start had taken.

## Test and cost

`HistoriesIT.switchesThatHaveSinceWorkedForAnotherClusterKeepOldDisksFromGoingOn` and `ReceiptFileTest.theLastReceiptOfAFormerClusterIsKept`. Each former cluster takes 81 bytes in the file, and about 55 in each status to a coordinator that does not serve.
