# L-602. After a power cut, a minority of the switches gets no answers

**Open.** If every machine reboots and half of the switches or more stay away, the others get no answers until an operator retires those.

## How it showed

Found on real processes by a model that tested the fixes of L-25 and K-23, and had not written them. One switch of two stayed away. An administrator's token with an expiry could neither read an answer nor retire that switch.

## Cause

It is the cost of [K-23](K-23-fast-voters-publish-the-future.md): the time needs most switches. Checking a token's expiry needed that proof too.

## What is fixed

A token that is valid by a clock that may be fast is valid, so it works. One that seems to have expired gets a 503. `QueriesTest.aTokenThatHasNotExpiredWorksWhileTheVotersMayBeFast` shows both.

Retiring every switch did not end the wait if spare ids stayed enrolled (T-704). That passed for an upgrade, or for a long stop of a cluster that never had a switch.
Retired contributors no longer count, and nor does the long stop. `WrongClocksTest.retiringEverySwitchEndsTheWaitThoughSpareIdsAreEnrolled` has both.

## Why the wait has no fix

A stop of a minute with right clocks looks, to every machine that runs, like a stop of ten seconds after which all their clocks are 50 s fast. Promise 2 needs answers in the first case, and forbids them in the second, where most switches are right.
Waiting loses nothing, and publishing cannot be undone. `WrongClocksTest.oneRightSwitchIsEnoughAfterEveryMachineHasRebooted` is marked as expected to fail.

## Later

Since [authenticated receipts](../authenticated-receipts.md), the wait also holds if a few switches kept running, and the log does not start at all until one switch connects. With no switch left, the way out is a forced start.

It was looked at again, and stays open. The marked test and `votersThatAllStartFastPublishNothingBeforeTheyHearMostSwitches`, with one fast switch and a power cut, give every running machine the same readings, and ask for opposite things.
The kernel's word that its clock is synchronized was weighed as a third witness. A site whose time server is wrong has that word on every machine, which is the very case of K-23.
