# L-32. A replaced machine that comes back still votes

**Fixed.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

A coordinator that was replaced on another machine, with the same name and certificate, can still make a majority if its old machine runs again, and saved queries can then be lost. That takes a voter that has not heard of the new address, or two machines with the same `log` address in their files, or a new address that is spelt otherwise in `members add` than in the new machine's file. Unless the old machine is surely off, give the new one a new certificate and revoke the old.

## How it showed

An independent tester of operations froze one of three voters, and replaced it as the runbook says: the same name and certificate, an empty disk, and new addresses. Every file was updated and the others were restarted. The old machine then thawed.
The new one saved a query with the first voter, and the old one elected the second, which lacked it.

## Cause

Raft's configuration keeps the old address, as in [L-28](L-28-restart-after-a-move.md), and every known address was dialled in turn. A caller was believed by its certificate alone. So two processes had one vote each, under one name.

## Fix

A greeting now has the caller's own address. Once the state gives a member a new address, and a process of that name says that it is there, the former addresses count as *left*. Nobody dials those, and a caller from one is refused.
That is kept in the file `addresses`, and goes with the polls.

Two stricter rules were considered, and not built. If only the state's address were dialled, a mistyped one would cost a voter, and a cluster whose machines had all been renumbered could not start.
If a process counted as replaced as soon as another of its name polled, any stray process could take a voter out.

**An address that is spelt in two ways: tried, and taken back.** The former addresses counted as left as soon as a process of that name stated any address that was not one of them.
The old machine was then refused. But a voter that had not moved, and whose file spells its own address otherwise than the cluster does, lost its only working address to a mistyped `members add`.
Both were shown on `Whereabouts` alone, and not on real processes. Its inputs are alike in the two cases: an added address, and a stated one that is neither that nor the old.

What remains needs a vote that belongs to one machine and not to a name: the new one would have to join as another member, after the old had been removed. An operator gets that by giving it another name.
Doing so by itself changes how members are named in the log, and **has not been tried.** Short of that, a voter that has not heard of the move sees just what it would if there had been none, and must then go on with the old machine.

### A bug that this fix caused

An independent tester of the fix lost three saved queries. A voter's address was respelt as a host name, and its machine was later put back to an image from before. The others refused it without a word, so it took them for dead and advised a forced start.
It obeyed that order though a majority was at work. The others still reached it by the new name, and gave up their history for its own.

A coordinator now answers such a greeting with `REPLACED` before it hangs up, and logs that once. The caller says that its address must be corrected, and ignores an order to force or restore for as long as it is told so.

The same tester found [L-40](L-40-new-history-at-a-replaced-address.md), which this fix also caused.

## Test

`MovedVoterIT.itsOldMachineMakesNoMajority`. `addressesAtWhichNobodyIsCostNoVoter` has the mistyped address. `anOldMachineMakesNoMajorityWithAVoterThatMissedTheMove` is marked as expected to fail.
`ReplacedMachineTest` has a marked test for each of the other two cases, and the one that the attempt broke.

The first marked test once passed by chance: the frozen voter had heard of the move, which a poll left in its socket can tell it. The test now lets those connections end first.

`itsOldMachineSaysWhyItIsRefusedAndIgnoresAForcedStart` fails without the second fix.

`RestoredMachineIT` lets a second address stand for one machine's later life, so it now gives the first address back afterwards.

## Cost

The greeting is longer, so all coordinators must be upgraded together. To move a coordinator back to an address that it has left takes `members add`, and so a majority without it. Failing that, delete `addresses` on all of them while they are stopped.

The log has one more kind of message. To force a start at a replaced address, first stop the coordinators that refuse it.

## How it was closed

With [fixed seats](../recovery-with-seats.md), addresses no longer tell machines apart. The new machine takes a higher run, which a member of every majority has synced before it is admitted. The old one's messages are then refused. `MovedVoterIT.anOldMachineMakesNoMajorityWithAVoterThatMissedTheMove` passes.
