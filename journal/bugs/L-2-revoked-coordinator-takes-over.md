# L-2. A revoked coordinator took over the cluster at the next restart

**Open.** A coordinator whose disk is empty or missed a revocation believes the revoked one for as long as it has heard from nobody who knows, and forged entries that it takes meanwhile can replace saved ones.
Listing the serial number in every coordinator's `tls.revoked` prevents it.

This is also A-1.

## How it showed

A revoked coordinator was forced to start, or only claimed a later history. An honest one was restarted, set its log aside and joined it, and so did the third.
A revoked key could also reach the log's port of a coordinator that had just started, and pass for the leader of any term.

## Cause

Revocations were looked up in the state, which is empty until a node has been admitted and has replayed its log.

## Fix

[Recovery](../../docs/recovery.md#who-is-believed) has the rules. Revocations are kept in a file beside the log, and are read from the snapshot and the entries too, before anyone is answered or polled.
Statuses carry them, so an empty disk learns them, and a status counts only under its certificate's name. A history that came through a revoked certificate replaces nothing.
Revocations that a forced start or a restored snapshot lost are saved again by whoever remembers them. Coordinators read `tls.revoked`.
The leader takes a revoked member out of the log, or every later restart would wait for it.

A second reader found two variants, which are fixed. An old disk believed whoever answered first, if that one claimed the disk's own history, and so did an empty one while two of five voters were down.
A node now first tries to reach every configured voter, unless enough have answered. And a node that had joined a cluster which the revoked holder formed anew passed that cluster's revocations on, for good.
Such a history is now disowned like a forced one.

What remains has no fix among the coordinators themselves. Let A restart while B is dead, and let C say that it saw B die. If C is honest, A must go on, or two crashes of three would stop the cluster though a majority is back.
If C was revoked while only B's disk still says so, A must not. A's disk and all that it receives are the same in both cases, since C holds the same key and can send the same bytes.
Only knowledge from outside tells them apart, which is `tls.revoked`. The same holds for a node that was paused through the revocation: to wait for every voter would let any one of them stop it.

## Test

Three cases of `HistoriesIT` in `consensus`, and `aRevokedCoordinatorTakesOverNothingAndARestoreKeepsItsRevocation` in `system-tests`, all on real processes.
They fail with parts of the fix taken out. The three original cases were run again and showed nothing:
the forced start, the forged status, and the heartbeat of term 2^63-1. Data directories of 71beb445 refused a revoked coordinator that was forced to start beside them.
`RejoinPolicyTest` has the two variants, and `aDiskThatMissedARevocationIsNotMisledWhileThoseWhoKnowAreDown` is marked as expected to fail.

## Cost

An empty disk that is not a member of the history waits for most of its configured voters, so after a forced start the lost ones must be started or taken out of its file.
A start reads the log's entries once more. There is a new file, a new command in the log, and new fields in the status.
A node that never heard of a revocation and can reach nobody who did is protected only by `tls.revoked`.
