# K-37. A restore makes revoked certificates valid again

**Open.** If no coordinator's disk survives, a restore revives the certificates that a removal or the API revoked since the backup, unless they are added to `ca.revoked`.

## How it showed

Known from a reading of the code and the journal. A model that tested the operator's tools then saw a revoked switch contribute again. With one surviving disk it did not.

## Cause

By a reading: revocations live only on coordinators' disks and in backups.

## Fix

`cert revoke` now also saves what it revokes in `ca.revoked`, beside the authority. Both kinds of restore read that file from beside the coordinator's `ca.pem`. A switch's `.revoked` file can be appended to it.

That leaves a step to the operator, so the bug stays open. Switches know every revocation, and could tell a new cluster by themselves. That was not built: one stolen switch key could then revoke all others, and asking for a majority does not help, since a stolen coordinator key can tell every switch the same lie ([K-39](K-39-stolen-coordinator-key.md)). The restore that should end a theft would carry it on.

## Test

`HistoriesIT.aRevocationAfterTheBackupOutlastsTheLossOfEveryDisk` covers the file. `SuccessionTest.aRevocationAfterTheBackupOutlastsARestore` shows what remains, and is marked as expected to fail.
