# L-40. Nobody joins a history that begins at a replaced address

**Joining without an order is withdrawn, and the two logs have different cluster ids.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

If a snapshot is restored, or a start is forced, on a coordinator at an address that `members add` had replaced, the others do not join it while they are a majority at work, or while a majority is silent. In the first case two histories go on. They cannot tell that start from a mistake on a forgotten machine. Stop them, delete `addresses` in their data directories, and start them again. *Partly fixed.*

## How it showed

Found by an independent tester of [L-32](L-32-replaced-machine-still-votes.md)'s fix, in two runs of two. A snapshot was copied from a voter, which was then moved to another address.
All three stopped, and the snapshot was restored at the first address. That coordinator became ready alone, and the other two waited for it at the second address. Without the move, all were ready in 1 s.

## Cause

L-32's fix. Nobody dials an address that a member has left, and a caller from there is refused whatever its history. So the others never learn of the new history, in which that move did not happen.

## Fix

A refused caller's greeting names its history. If that is a later one, a coordinator that waits to rejoin dials the replaced address after all, and joins by the usual rules (`LaterHistories`).
That start may have been forced by mistake on a forgotten machine, so all of these must hold:

- The address is the one in this coordinator's own file.
- Nobody answers under that name elsewhere, and all who answer in the old history are waiting too.
- The voters that are silent could not be a majority. One whose host refuses the connection is not at work.

The caller is still refused, until this coordinator has left the old history. If the poll then shows another history than was claimed, or one that would not be joined, it is dropped and that claim is ignored from then on.
So the old machine never answers a roll call for its successor. A coordinator that waits and may not dial says where the later history is.

**What remains.** A cluster that is at work, or may be, is left alone on purpose. It hears the same greeting after a restore as after that mistake, so no rule can join the one and survive the other. That is so if the others are a majority by themselves after they start, as when the restoring one had no vote.
The runbook's way for that stays: delete `addresses` while they are stopped.

## Test

`MovedVoterIT.theOthersJoinAHistoryThatBeginsOnItsOldMachine` fails without the fix. `butSuchAHistoryTakesOverNoClusterThatMayBeAtWork` has the mistaken start, and `LaterHistoriesTest` each condition.
Its `aRestoreIsJoinedThoughTheOtherVotersAreSilent` is marked as expected to fail.
The tester's case was run again on real processes, once: all three were ready, with every query.

## Cost

No message or file changes. The others join no sooner than 3 s after their start.
A start that was forced by mistake on a replaced machine now replaces the cluster's history if the cluster stops altogether, comes back without the successor, and still has the old address in its files. A mistaken start on any other voter does that already.

## How it was closed

With [fixed seats](../recovery-with-seats.md), a restore or a forced start founds a new cluster, at any address. The others join it after `coordinator join ID`, and never before. `ClustersIT.aStartThatIsForcedAtAReplacedAddressTakesOverNothingAndIsJoinedOnAnOrder` shows both.
