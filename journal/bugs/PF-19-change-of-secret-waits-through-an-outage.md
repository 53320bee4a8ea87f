# PF-19. A change of secret that waited through an outage left distinct counts without data

**Fixed.** Distinct counts are answered by the secret that the switches really used, and say so.

## How it showed

Found by an independent tester of the core ([record](../runs/testing-the-core.md)).

Both followers were killed just before the leader proposed the next secret, as in about one outage of 600. The outage lasted 90 s, and from its second minute every distinct count was `no_data`.
With the kill just after a switch was retired, an outage of 15 s lost four epochs, in two trials of four.

## Cause

The command was saved only when the majority returned, and took its first epoch from its old timestamp. No switch had heard of that secret, so no seal matched.

## Fix

A regular change takes effect [a day later](PF-18-cut-off-switch-loses-the-secret.md), which left only the change after a revocation.

For that one, the merge now goes by the seals. If every switch has the old secret, their pairs agree with each other, so revision 0 has them all and is as accurate as ever.
If some had heard, revision 0 has those, and the others follow as in PF-18.

Confirming the secret once the switches have it, as for a list, would only have moved the window to the confirmation. A second entry that shows the first was saved in time would only have narrowed it.

This way was first rejected, as keeping a secret in use that a revoked node knows. But the switches have used it whatever the coordinators do, and an outage a moment earlier always gave such answers, with no word of it. Every switch still changes as soon as it can hear.
An answer by a replaced secret says so in its `reason`.

## Test

`OutagesTest.anOutageJustAfterARevocationLeavesDistinctCountsWhole`, with and without a window, and `OutdatedReportsTest.aSecretThatNoSwitchHeardOfCostsNothingAndTheAnswerSaysSo`.
They replace a marked test in `SecretRotationTest`, which asked for the state's schedule to stay as it was, and did not look at an answer.

## Cost

The revoked node could choose traffic that the outage's distinct counts miscount. Before, nothing of that traffic was counted at all.
