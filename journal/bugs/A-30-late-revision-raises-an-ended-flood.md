# A-30. A late revision raised a flood again that had been resolved

**Fixed,** in three steps.

## How it showed

Found by an independent tester who checked every promise ([record](../runs/promises-checked-by-a-tester.md)).

A flood lasted three epochs, and entered at another switch in each. One switch was paused for 52 s. The alert fired, was resolved, and fired again as a new incident when that switch's reports came. That happened to 3 of 36 floods.

## Cause

Nothing remembered a resolved incident, so a key that a revision added to one of its epochs looked new.

## Fix

A rule's progress keeps the incidents that ended in the last 64 epochs. A revision raises nothing for an epoch that would have been part of one, unless its hold-down would still be running.
An independent tester of this fix found that a late part which is longer than the hold-down still raised one. Each such epoch now stretches the incident, which mends a late end.
A late beginning cannot be told from a flood of its own until the later revisions come, and the alert is promised from the first.

## Test

`RevisionFollowerTest.aLateRevisionRaisesNoSecondIncidentForAFloodThatHasEnded` fails without the fix. It also shows that a later flood is still raised. `aFloodsLateEndRaisesNoSecondIncidentThoughItIsLongerThanTheHoldDown` fails without the stretching, and `aFloodsLateBeginningRaisesNoSecondIncidentThoughItIsLongerThanTheHoldDown` is marked as expected to fail.
The first case was run again on real processes, and passed.

## Cost

A rule's saved progress grows by about 35 bytes for each such incident, and keeps the last 202.

## Closed

A late beginning cannot be told from a separate, earlier flood on the same key, but it need not be. [An incident](../incidents.md) takes pulses within five minutes as one attack, and the operator has had later news of that key.
So a late epoch now joins any ended alert of its key that was resolved after it, as it already joined one that was still firing. The alert's start moves back, and so does the incident's. A flood that came after the last alert is still raised.
`aFloodsLateBeginningRaisesNoSecondIncidentThoughItIsLongerThanTheHoldDown` passes unchanged.

One case still fired twice, by design: a late *end* whose own hold-down was still running, since that flood might be going on. [It failed one run of `late-alert`](../runs/promises-after-the-redesigns.md).
That guess is not needed. A revision makes its switch awaited again, so a flood that goes on there shows in the next open epoch. The exception was deleted, and such a flood is raised again at most a hold-down later than before.
The two histories are `aFloodsLateEndRaisesNoSecondIncidentThoughItsHoldDownWouldStillRun` and `aFloodThatGoesOnAtALateSwitchIsRaisedByItsNextEpoch`.
