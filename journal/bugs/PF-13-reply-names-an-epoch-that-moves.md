# PF-13. The reply for a large list can name a first epoch from which the list does not hold

**Open.** If a list takes over 3 s to send, or waits behind others that do, its reply says `pending`, and its `first_epoch` moves later in an outage or when switches are slow. Answers are by the version before until then, and each says so.

## How it showed

`lab/promises/check DIR recorder-clocks --seed 9103`, at `254546e0`, saw a `GET` give epoch 359833371 for a pending version that then took effect at 359833388. That small list had not been acknowledged, and its reply was right.
Reading the code showed that a large list is acknowledged with such an epoch. That breaks P25, by which the reply says when a version takes effect. It came with the fix of [PF-3](PF-3-outage-after-a-list-change.md).

## Cause

`PrefixLists.onceAnnounced` does not wait for a long delivery, and replies with the earliest epoch. `DeliveryConfirmer` fixes the real one only once the switches have the content.

## Fix

Nothing was tried. Before that fix the epoch never moved, but the list's queries had no data for the rest of an outage, which was worse.
Next, let such a request wait as a small one does, with a 503 while the outcome is unknown and the true epoch on a retry. The command line must then keep retrying for as long as the list takes.

## Test

`DeliveryTest.soDoesTheReplyForAListThatTakesSecondsToSend` is marked as expected to fail: the reply names an epoch that is ten before the one in which the switches get the list. The test above it is the same with a small list, and passes.

## Cost

None.
