# Authenticated receipts, and no log that vouches for itself

**Outcome.** After every voter has rebooted, the roll call waits for a switch, and answers wait for most switches. One genuine receipt beyond the log stops it. This closes [L-25](bugs/L-25-removed-voters-revive-an-old-log.md) and [O-951](bugs/O-951-a-log-that-knows-no-switch.md).
The price is that a cluster with no switch at all stays down after a power cut. The main code gained 319 lines and lost 164.

## The problem, and how we knew

Two marked tests showed old disks going on while a later history existed. There were three causes, and each was a way for a log to go on without the witnesses that knew better.

| cause | why it was there | replaced by |
| --- | --- | --- |
| a roll call waited for a switch only if a disk was empty | so that a power cut needs no switch | it waits whenever no voter has its mark |
| any switch that kept running proved the time | so that one switch ends the wait | nothing: most switches must be heard |
| the median receipt counted | so that a stolen switch key stops no cluster | an HMAC, and the furthest genuine receipt |

Each has a test of its own. The first is shown by `threeOldDisksThatHearNoSwitchSaveNothing`, the second by `afterAPowerCutASwitchThatKeptRunningDoesNotEndTheWaitForMost`, and the third by `oneGenuineReceiptStopsTheLogThoughMostSwitchesHaveNone`.
The second also deleted a field from each direction of the wire.

## Where the key lives

A roll call runs before any entry is applied, so the key must be readable from a disk at rest. The options were weighed by reasoning, and only the last was built.

- **In the replicated state.** It is loaded only after the roll call.
- **The log's nonce.** It is already there, but has 31 bits, and an upgraded cluster shows it in its id.
- **A signature by the coordinator's TLS key.** It needs no new secret, and works for any copy. But a switch must then keep a certificate with each receipt, and old receipts must outlive that certificate's expiry and revocation.
- **Chosen: beside the nonce, in `LogDigest`.** A founder draws it for the first snapshot, so every copy of a new cluster has it. An upgraded log takes it from the first barrier that offers one. A forced start, a restore and a resize each draw a new one.

The tag has 64 bits, since a forger can only guess online. It is one more number in the receipt's trail, which switches keep unread, so neither their file nor the message changed. It costs about ten bytes a receipt, and one HMAC for each commit.

## A wrong first version

At first a receipt without a valid tag was ignored everywhere. That was weaker than the median in one case. Copies from before the upgrade have no key, so they draw another, and would have ignored every later receipt.
Two rules cover that. A log without a key heeds every receipt in its roll call. And a switch whose receipt is beyond the log never counts toward the time, whatever its tag, so a forger withholds only its own vote.

An empty disk has no key either, so its word on the switches no longer counts in a roll call.

## The young cluster

A cluster that reboots before its first switch has the same bytes as an early copy of one that has since had switches. So it can go on safely only if a voter has its mark, or if no disk has caught up yet. Both cases do go on.
Otherwise it waits, and the first switch to connect ends the wait without an operator, whether or not that switch is enrolled.

Two other ways were weighed and not built. Such a log could run but refuse queries until a switch connects. That would allow enrolments and tokens, which an old copy would then lose, and needs a second mark on the disk and a second wait.
Or it could draw a new id by itself, which is a forced start that nobody ordered.

## What remains

[Limit A](../docs/recovery.md#limits): if no machine that is heard remembers the later history, a rollback and a power cut leave the same bytes.
A stray copy that has served can give a switch a genuine receipt, which then stops the right cluster. Both have published under one id by then, so an operator must choose anyway.
