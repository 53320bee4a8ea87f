# A-36. A late revision raised an ended flood again for want of room

**Fixed.** This remained after the first fix: if a very late revision has the keys of a resolved flood, those take the rule's room, and a new key among them may get only `too_many_keys`. If over 202 incidents have ended since, the flood's keys fire again.

## How it showed

Found by [an independent tester](../runs/testing-the-fixes-for-starts-and-late-alerts.md) of [A-35](A-35-late-keys-beyond-the-room.md)'s fix, which caused it. A switch was paused for 55 s, and the last epoch of a flood entered there.

- The flood had 60 keys, and 60 others were firing when the revision came. The webhook got a `too_many_keys`, though no answer had more than 60 keys.
- The flood had 150 keys, and so had another that came and went before the revision. The webhook got 203 alerts for keys, against 201 before that fix.

Both showed in 2 runs of 2, and neither without the pause.

## Cause

`AlertTracker.leavesOutANewKey` did not ask whether a key belongs to an ended incident. And `MAX_ENDED` held every key of a rule twice, but no ended `too_many_keys` beside them.

## Fix

A key that joins an ended incident needs no room. A rule remembers 202 ended incidents, and not 200.

## Test

`AlertTrackerTest.aLateRevisionRaisesNoSharedAlertForKeysWhoseOwnAlertsHaveEnded` and `twoFloodsThatFilledTheRuleAreBothRemembered` fail without the fix.
[An independent tester](../runs/testing-the-second-fixes-for-tags-and-late-keys.md) confirmed both cases on real processes, but a new key among the ended ones can still get no alert of its own, and a third flood makes the rule forget the first.
`aNewKeyAmongThemGetsItsOwnAlert` shows the first, and is marked as expected to fail. `conditionsIn` gives out the room before it is known which keys join an ended incident.

## Cost

None.

## Closed

The room is now given out only to keys that are news: those that the epoch's previous answer lacked, and that have had no alert since. When the 202 remembered alerts are all in use, the stored answers show whether a key was listed at the time.
Remembering every alert was rejected: with a hold-down of 5 s that is over 100 kB for a rule, in each save of its progress.
If `too_many_keys` was raised at the time, the keys beyond a revision's largest 100 get no alert of their own, as they would not have in time.
`aNewKeyAmongThemGetsItsOwnAlert` passes unchanged, and `aFloodThatLaterOnesPushedOutOfMemoryIsFoundInTheAnswers` is new.
