# PF-13. The reply for a large list could name a first epoch from which the list did not hold

## How it showed

Found by an independent checker of the promises ([record](../runs/promises-after-the-second-fixes.md)).

`lab/promises/check DIR recorder-clocks --seed 9103`, at `254546e0`, saw a `GET` give epoch 359833371 for a pending version that then took effect at 359833388. That small list had not been acknowledged, and its reply was right.
Reading the code showed that a large list was acknowledged with such an epoch. That broke P25, by which the reply says when a version takes effect. It came with the fix of [PF-3](PF-3-outage-after-a-list-change.md).

## Cause

`PrefixLists` did not wait for a delivery of over 3 s, and replied with the earliest epoch. `DeliveryConfirmer` fixes the real one only once the switches have the content.

## Fix

Every reply waits for the real first epoch. It is a 503 only after 6 s more than the lists on their way take to send, and a retry then gets the same epoch as the first reply would have.
For that the state remembers the versions that began late, also once they have left the plan, and a retry of what was saved is not assessed again.
A request that waits for the switches no longer holds a worker thread (`Postponed`). Four of them used to keep all of a token's other requests waiting, and 64 everybody's, reads of answers too.
The Java client, and so the command line, goes on beyond its timeout while the list is pending, for as long as sending it takes. The console saves no lists.

## Test

`DeliveryTest.theReplyForAListThatTakesSecondsToSendNamesTheEpochFromWhichItReallyHolds` was marked as expected to fail, and now passes. `requestsThatWaitForTheSwitchesKeepNoOtherWaiting` is beside it.
`PendingChangesTest` has the retry for a forgotten version, and `HighwaterClientTest` the longer wait. Each of the three fails without its part of the fix.
On real processes with three switches, a list of 2.8 MB got its 200 after 7.2 s, and the answers changed versions in the epoch that it named. Three lists of 750 kB at once got theirs within 2.3 s.
`highwater lists import --timeout 1s` saved one of 1.3 MB in 4 s. The recorder's run was not repeated, since it had not shown the bug itself.

## Cost

The reply for a large replacement takes as long as the list takes to send: up to 32 s for 100,000 prefixes and 4,000 switches. Snapshots have the new field `late_starts`.
