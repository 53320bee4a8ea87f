# PF-19. A change of secret that waited through an outage left distinct counts without data

**Open.** If the majority is lost within about 100 ms of a revocation, a retirement or a coordinator's removal, the distinct counts of the outage's epochs can be `no_data` for good. Their sums are whole, and no answer is wrong.

## How it showed

Found by an independent tester of the core ([record](../runs/testing-the-core.md)).

Both followers were killed just before the leader proposed the next secret, as in about one outage of 600. The outage lasted 90 s, and from its second minute every distinct count was `no_data`.
With the kill just after a switch was retired, an outage of 15 s lost four epochs, in two trials of four.

## Cause

The command was saved only when the majority returned, and took its first epoch from its old timestamp. No switch had heard of that secret, so no seal matched.

## Fix

A regular change now takes effect [a day later](PF-18-cut-off-switch-loses-the-secret.md), so only an outage of that length is affected.

No code was tried for the change after a revocation, which must take effect at once. The state has no later timestamp by which to see that the command is stale.
Confirming the secret once the switches have it, as for a list, would only move the window to the confirmation: that is [PF-3](PF-3-outage-after-a-list-change.md).
Answering by the secret that the seals name would close it, but would keep a secret in use that a revoked node knows, against [the promise](../../docs/security.md#the-hash-secret).

## Test

`SecretRotationTest.aRegularChangeThatWaitsThroughAnOutageLeavesItsEpochsAlone` fails without the fix. `soDoesOneThatFollowsARevocation` is marked as expected to fail.
The regular case was run again on real processes, and passed.

## Cost

That of PF-18.

## Later

The reply to a revocation, a retirement or a removal now waits until the switches have the new secret, for at most 1 s. An outage that begins after the reply, as in the trials above, should then cost nothing. Those trials were not repeated.
The window itself is the same, and the marked test still fails.

A second entry just after the change would show that it was saved in time. But its absence shows nothing, so that only narrows the window to one commit. It was not built.
