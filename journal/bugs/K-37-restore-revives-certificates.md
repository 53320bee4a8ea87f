# K-37. A restore makes revoked certificates valid again

**Fixed.** The authority signs each revocation. A restore reads `ca.revoked`, and switches tell a restored cluster what it lacks.

## How it showed

Known from a reading of the code and the journal. A model that tested the operator's tools then saw a revoked switch contribute again. With one surviving disk it did not.

## Cause

By a reading: revocations live only on coordinators' disks and in backups.

## Fix

`cert revoke` now also saves what it revokes in `ca.revoked`, beside the authority. Both kinds of restore read that file from beside the coordinator's `ca.pem`. A switch's `.revoked` file can be appended to it.

That leaves a step to the operator, so the bug stays open. Switches know every revocation, and could tell a new cluster by themselves. That was not built: one stolen switch key could then revoke all others, and asking for a majority does not help, since a stolen coordinator key can tell every switch the same lie ([K-39](K-39-stolen-coordinator-key.md)). The restore that should end a theft would carry it on.

## Test

`HistoriesIT.aRevocationAfterTheBackupOutlastsTheLossOfEveryDisk` covers the file. `SuccessionTest.aRevocationAfterTheBackupOutlastsARestore` shows what remains, and is marked as expected to fail.

## How it was closed

See [signed revocations](../signed-revocations.md). The API takes no revocation or removal without the signature, and both commands save it in `ca.revoked`.
`HistoriesIT.aRevocationAfterTheBackupOutlastsTheLossOfEveryDisk` now runs twice: once with only the authority's file, and once with only a switch's. It replaces the marked test, whose state had no source for the revocation.
A restore without `--dir` at first accepted such a certificate until a switch that knew had connected ([O-971](O-971-restore-without-revocations.md)). A revocation that was never signed is still lost with every disk, and `highwater status` asks for its signature.
