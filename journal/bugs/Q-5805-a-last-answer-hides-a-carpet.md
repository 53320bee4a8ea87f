# Q-5805. A cancelled query's last answer hid a later, real carpet

A model that tested routes on real processes, and had not written them, found it with a real GoBGP peer.

## How it showed

The query for /24s was replaced during a carpet on one /24. The attack then spread over 200 /24s, and the /16 got no route.

## Cause

The fix of [A-5409](A-5409-a-removed-rule-drops-the-network.md) discounted an ended query's last answer in every later epoch, even where another query showed that its floods were over.

## Fix

It counts only until a successor has a whole window: a narrower rule's query for the same lengths, which counts as the ended query did or as the wide one does. With no successor nothing can tell the two attacks apart, and the /16 awaits approval.

## Test

`WideRoutesTest.aCancelledQuerysLastAnswerGivesWayToTheAnswersOfItsSuccessor` failed before the fix.
