# O-107. A removal can revoke nothing, without a word

**Fixed.** A restore keeps the members' certificates.

## How it showed

Found by a model that tested the operator's tools, and had not written them. It showed twice in two runs, and not without the restore.

## Cause

After a restore, `members remove` left the certificate valid, since `MembershipState.restore` dropped the backup's certificates, and only a running member notes its own.

## Fix

They are restored without their addresses, so a trial restore on other machines revokes nothing of the cluster that still runs. A removal that knows no certificate says so, as `certificate_unknown` in the reply and in words in the command.

## Test and cost

`SuccessionTest.aRestoreKeepsTheCertificatesThatARemovalRevokes`. It costs nothing.

## Since revocations are signed

A removal is refused unless it brings the authority's revocation of each certificate that the member is known to have used. `AdministrationTest.aRemovalNeedsTheSignedRevocationOfEachCertificateThatTheMemberHasUsed` shows that.
