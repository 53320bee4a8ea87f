# O-801. A second upgrade waited for the entries of the first

**Fixed.** A roll call heeds only the receipts that have its log's whole id.

## How it showed

Found on real processes by the model that led the round, when it ran [O-104](O-104-second-upgrade-reuses-the-id.md)'s case again. A cluster was upgraded from `d24b93b8`, went back to its copies, and was upgraded again.
In about one run of two it never started: "waiting for a disk with entry 33 of term 5, which switch 0 knows to be saved".

## Cause

It came with the switches' [receipts](L-25-removed-voters-revive-an-old-log.md#switches-as-witnesses). The lower half of an upgraded cluster's id is in its log, which is applied only after the roll call, so receipts were matched on the upper half. Both upgrades share that.
An exception for disks that knew of no commit was meant to cover this. It ended as soon as the first voter was admitted and loaded its snapshot, and the others then failed their roll calls for good.

## Fix

The inspection of a disk, which reads every entry anyway, finds the lower half. A log that has none has given no receipts. The exception is deleted.

## Test and cost

`SwitchWitnessesTest.copiesThatAreUpgradedAgainAreHeldOnlyToTheirOwnReceipts` and `LogDiskTest.theNonceIsKnownBeforeAnEntryIsApplied`. A start reads two more small files.
