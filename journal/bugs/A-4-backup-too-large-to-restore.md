# A-4. A backup could be too large to restore

## How it showed

With two full prefix lists, 24 queries with long filters and 4,000 refused keys, `GET /v1/backup` gave 17 MB, and `POST /v1/restore` refused it with a 413.

## Cause

A restore was bounded by its request and by one entry of the log, and nothing bounded the state. A backup also held the refused keys, which a restore never reads.

## Fix

`SizeLimits` owns the size of a backup, which follows from the log's largest entry. The state machine refuses, with a 422, any addition that would pass it, and keeps room for revocations.
The limit on a restore's request follows from the same number. Refused keys are left out of a backup, and are dropped from an older one before it goes to the log.
If an earlier release let the state grow further, taking a backup is a 409 that gives both sizes. A backup that such a release took of over 16 MiB of state, without its refused keys, still cannot be restored.

## Test

`LargeStateTest.everyBackupThatCanBeTakenCanBeRestored` is the first case, and now passes. `aLargeBackupOfTheFirstReleaseLoadsWithoutItsRefusedKeys` failed before the fix too. `SizeLimitsTest.aStateThatIsFullCanBeRestoredAndStillTakesRevocations` tests the edge.
On real processes, a backup of 14.8 MB with 187 queries and 2,500 refused keys was taken with the code from before the fix, and the command line restored it.

## Cost

The saved state is limited to 15.5 MB. Revoked and expired tokens count towards that for good, at under 200 bytes each. A restore's request may have 28 MB.
