# PF-306. A retry that overlapped its first attempt was audited as a second submission

**Fixed.** Only the attempt that saves the query is audited.

## How it showed

Found by a model that checked a record against every promise, and had not written the code. One key was sent to three coordinators at once. The query was saved once, but the audit log had two or three entries for it.

## Cause

Each attempt reached the log before its coordinator knew of the others, and every command was audited.

## Fix

A submission that only finds its key's query is not audited. Commands before edition 6 still are, so that entries keep their numbers when an older log is replayed.

## Test

`RepeatedChangesTest.aRetryThatOvertakesItsFirstAttemptIsAuditedOnce`.

## Cost

None.
