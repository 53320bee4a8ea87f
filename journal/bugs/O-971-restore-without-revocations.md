# O-971. A restore without `--dir` revived revoked certificates

**Fixed.** `coordinator restore` refuses to run without the authority's revocations, and the remote commands find them.

## How it showed

It was what remained of [K-37](K-37-restore-revives-certificates.md). A coordinator's machine has `ca.pem` alone, and a restore there took the absent `ca.revoked` for an empty list. Nothing was said, and the certificates were valid until a switch that knew better had connected.

## Fix

`coordinator restore` needs `--dir`, or else `ca.revoked` or `ca.key` beside the coordinator's `ca.pem`. The earlier runbook had operators copy that file there, so its steps still work.
An authority that has never revoked had no such file, so the upgrade's `cert revoke --sign-listed` now writes an empty one.

`backup restore`, `cert revoke` and `members remove` look beside the certificate that the client trusts, which the guide to deploying sets to `pki/ca.pem`. So the last two also work again as earlier guides wrote them.

Two other ways were weighed. Coordinators could keep a copy of the list outside their data directories, but a restore is often on a new machine. A restored cluster could admit no peer until it has heard a switch, but a restore must also work where no switch is left.

## What remains

A forced start and a restore through the API demanded no list, until [K-3005](K-3005-a-forced-start-revived-certificates.md).

## Test

`CoordinatorTest.aRestoreThatCannotFindTheRevocationsIsRefused` and the four cases of `AuthorityDirectoryTest` fail without the fix.
