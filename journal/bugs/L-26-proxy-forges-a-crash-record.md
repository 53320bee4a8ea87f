# L-26. A proxy between coordinators can forge a crash record

**Fixed.** [The last section](#how-it-was-closed) says how. The others describe `d24b93b8`.

If a firewall, or a proxy that keeps its callers' ports, ends the connections between coordinators with a FIN during a cut, and refuses new ones, a voter takes the others for dead. What they save meanwhile is lost if one of them then returns with an old or empty disk while the other is away. On such a network, set `network.observe_crashes: false` on every coordinator.

## How it showed

Found by a developer who went through the documented limits of recovery.

This was found by reading, and is reproduced in `RecoveryModel`. The streams of marks from A and B to C end with a FIN, although both run. They save an entry. A fails, and B returns with an empty disk.
C's record of A stands in for it in the roll call, with a mark from before that entry, so B and C elect a leader that lacks it. It was then shown on real processes, with a small TCP proxy in front of C.

## Cause

[A crash is observed](../../docs/recovery.md) by a FIN and a refused connection. TLS vouches for neither, and a process that is killed cannot sign a last word.

## Fix

It is fixed for an ordinary proxy, which dials from a port of its own. A coordinator's greeting now says, inside TLS, from which port it dialled. If the other end sees another port, it logs a warning, and takes a FIN on that connection as it takes a reset.
Addresses are not compared, so a NAT that keeps ports costs nothing. A proxy may still pick the caller's port by chance, about once in some ten thousand connections.

For the rest, no rule that believes a FIN can be a fix, since B and C see the same as if A and B had really been killed at the cut. With `network.observe_crashes: false`, a coordinator believes none.

That is not the default. Giving up crash records was tried, in one line of `RejoinPolicy`, and the marked test then passed. It was not kept, since every cluster, with a proxy or without, would then stay down when two of three are killed and only one returns.
Six other cases of `RejoinPolicyTest` and `HonestVotersTest` changed their outcome.

One idea was not built: a second process on each host could report the end of the first over TLS. That is a new program and protocol, and it would die with the first whenever a whole service or container is killed, which would leave no record.

## Test

`ProxyIT` has the case on real processes, once with an ordinary proxy, and once with one that keeps ports and the setting off. With the port's check or the setting ignored, B and C saved a new entry in the place of an acknowledged one. Now B waits for A, and nothing is lost.
`RecoveryIT.aSurvivorSpeaksForTheDead` shows that crashes are still observed on direct connections.

`UnseenFaultsTest.norDoesOneThatEndsThemWithAFin` has a FIN that is believed. It is marked as expected to fail, and ends with "saved entries were lost". The case before it has resets in place of the FINs, and loses nothing.

## Cost

The log's greeting is two bytes longer, so all coordinators must be upgraded together.
Behind a proxy or a NAT that changes the callers' ports, or with the setting off, no crash is observed. With one of three voters dead, another that restarts then waits for it, or for a forced start.

## How it was closed

With [fixed seats](../recovery-with-seats.md), crash records are gone, and a FIN means nothing. Each node keeps its own mark in memory. `ProxyIT.theEndOfAProxyThatKeepsPortsIsNotTakenForACrash` passes with default settings.
