# A-27. The retry of a saved query was refused once a switch had been renamed

## How it showed

Found by an independent tester of the clients and connectors ([record](../runs/testing-clients-and-connectors.md)).

A query with `device = 'x'` was saved, and the switch was renamed. The same request with the same `Idempotency-Key` then got a 400, or a 409 if another switch had taken the name.

## Cause

A retry was compared with the saved query after its names had been replaced by ids.

## Fix

A query with a key is saved with a digest of its request's body. The same body is the same request, both at the API and in the state machine. So is another body that gives the same query, as before.

Queries that an earlier release saved have no digest, and are compared as before. `query add` replaces names before it sends anything, so a second run of it needs the new name or the id. It then gets the saved query.

## Test

`RepeatedChangesTest.aRetryGetsItsQueryAlthoughASwitchThatItNamesWasRenamed` and `aRetryThatTheFirstAttemptOvertakesGetsItsQueryDespiteARenamedSwitch` fail without the fix. The first case was run again on real processes, and got its 201.

## Cost

Commands, snapshots and backups have a new field, of 10 bytes for each query with a key.
