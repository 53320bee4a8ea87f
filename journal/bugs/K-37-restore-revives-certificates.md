# K-37. A restore makes revoked certificates valid again

**Open.** If no coordinator's disk survives, a restore makes the certificates valid again that were revoked since the backup.

## How it showed

Known from a reading of the code and the journal. A model that tested the operator's tools then saw a revoked switch contribute again. With one surviving disk it did not.

## Cause

By a reading: revocations live only on coordinators' disks and in backups.

## Fix

None has been tried. Proposed: keep them beside the authority too, and give them to the restore.

## Test

`SuccessionTest.aRevocationAfterTheBackupOutlastsARestore` is marked as expected to fail. A fix must also give that test its new source of revocations.
