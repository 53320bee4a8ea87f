# K-3005: A forced start, or a restore through the API, revived revoked certificates

**Found by** a model that read the record of known risks. It is what [O-971](O-971-restore-without-revocations.md) left.

**Cause.** Both took an absent `ca.revoked` for an empty list. A survivor's disk can lack the last revocations, and a backup lacks all that followed it.

**Fix.** Every command that makes a cluster from a disk or a backup asks `RevocationList.requireAtHand`, as `coordinator restore` did. The runbook's steps already gave `--dir`. A program that posts a backup to `/v1/restore` itself is trusted with the file that it posts: no node of a new cluster can know of a later list.

**Test.** `CoordinatorTest.aRestoreThatCannotFindTheRevocationsIsRefused` and `AuthorityDirectoryTest.aRestoreThatCannotFindTheRevocationsSendsNothing` fail without it.

**Cost.** A forced start without the list is refused. `--dir` with `ca.pem` alone overrides that, so a lost list cannot prolong an outage.
