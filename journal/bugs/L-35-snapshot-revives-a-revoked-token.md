# L-35. Restoring a snapshot made a revoked token valid again

**Fixed.** See [the end](#outcome). At `d24b93b8` this remained. After a snapshot's restore or a forced start, a token that was revoked only in the lost history is valid until a coordinator whose disk has that revocation rejoins, and for good if none does. If it is the last administrator's token without an expiry, it stays valid until another is issued. The runbook says what to do. *Partly fixed.*

## How it showed

Found by an independent tester of the operator's tools, at `b8e48d7c`, in two runs of two.

An administrator's token was revoked after a snapshot was copied. After the restore it made changes again, though two intact disks had the revocation.

## Cause

Only the revocations of certificates were carried into a new history.

## Fix

Before a coordinator sets its log aside for a later history of the same cluster, it reads the revoked tokens from that log, and writes their ids to the file `revoked-tokens`.
Once it has rejoined, it saves those revocations again, with `CarryRevocations`. A coordinator that finds that a revoked one has misled it forgets them, as it does the certificates.

Two cases remain.

- The restoring coordinator has only the snapshot, so it cannot know of the revocation until another tells it.
  No fix is possible: its disk is the same as if nothing had been revoked, and it must work when no other disk is left. Ending every token at a restore would lock out whoever restores.
- If the snapshot's last administrator was replaced, the successor is lost with the history, and carrying the revocation would lock everyone out. So it waits until another is issued.
  Carrying the successor too was considered and not tried: a misled coordinator could then bring a forged administrator into the true history.

### A bug that this fix caused

An independent tester of the fix found that a revocation which had been refused with a 409 was carried out after a forced start. It took a young cluster, whose first token had tried to revoke itself as the last administrator.
`RevocationScan` did not read the command that forms the cluster, so it took that token for one from a backup, beside which there is another administrator. It now reads the first token, and those of a backup unless a query came before it.

Another tester found that a refused revocation still made the scan take its subject for revoked, and skip that token's later commands. After an administrator with an expiry had tried to revoke the last one without, a token that the latter revoked was valid again after a forced start.
The scan now marks a token only if its revocation would have been carried out.

A further tester showed on real processes that the scan guesses whether a restore was carried out, and can guess wrongly either way.
A coordinator that has just started has no applied state to ask. But a restore is possible only before the first query, when there are no answers. So until then the commands are now applied to a state without tables, and only the rest are scanned.
If one cannot be applied, the whole log is scanned as before. The search for revoked certificates, at each start, is unchanged.

## Test

`CoordinatorTest.aTokenStaysRevokedAfterARestoreIfAnotherDiskRemembers` fails without the fix, and the tester's case now ends with a 401.
`SavedStateFaultsTest.theLastAdministratorsLostRevocationWaitsForASuccessor` shows that nobody is locked out, and `aRotatedFirstTokenStaysRevokedAfterARestore` is expected to fail.

`aRefusedRevocationIsNotCarriedFromALogThatBeginsWithTheForming` fails without the second fix, and `aRevocationThatABackupsAdministratorAllowedIsCarried` has the healthy case.
`aTokenWhoseRevocationWasRefusedStillRevokesOthers` fails without the third.
`aRefusedRevocationIsNotCarriedAfterASecondRestoreWasRefused` and `aRevocationIsCarriedThoughAQueryWasRefusedBeforeTheRestore` fail without the fourth.
The tester's two cases were run again on real processes, once each, and ended rightly.
`aRevokedTokenIsRefusedBeforeAnotherCoordinatorHasRejoined` is marked, for the first case that remains.

## Cost

A coordinator reads its log once more before it sets it aside, and applies the part from before the first query. The data directory has a new file, and `CarryRevocations` a new field.
A revocation that reached a disk but was never acknowledged is carried too.

## Outcome

"No fix is possible" was wrong. It assumed that ending every token locks out whoever restores, but the offline command can print a new one. So [a new cluster](../new-clusters.md) suspends them all. `RunbookIT.aQueryOutlivesAForcedStartAndTwoRestoresAndNoRevokedTokenReturns` and `SuccessionTest` test it.
