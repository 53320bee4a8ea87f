# PF-12. A coordinator that restarts during an outage stores nothing, and the busiest switches lose epochs

**Open.** If the majority is lost, and every coordinator that a busy switch reaches has restarted since, the switch can hand over no reports. Once its 2.5 MB are full it drops whole epochs, and is `missing` from every revision of them.

## How it showed

In `lab/promises/check DIR chaos-3 --seed 7301`, at `e4b34183`, the fault `empty-disk-while-away` left no majority for 25 s. A healthy, busy switch was connected to two restarted coordinators for 22 s of that.
Three epochs, with 629 answers, never got it. It breaks P13. It is what the fix of [PF-5](PF-5-nothing-sent-without-a-majority.md) left, and is not new.

## Cause

`DownstreamSender.isStoring` holds only at a coordinator that has caught up since its own start, since another cannot know who is enrolled or revoked. The switch keeps its frames, and `SendBuffer` drops the oldest epochs.

## Fix

Nothing was tried. Next, let such a coordinator store the frames of any switch with a valid certificate, within the same share of its pool, and judge them once it has caught up.
It must copy and merge none of them before that, and a revoked key must not be able to take the room of the others.

## Test

`OutagesTest.aBusySwitchLosesNoEpochThoughTheCoordinatorThatIsLeftHasRestarted` is marked as expected to fail: two busy switches lose four epochs. `aBusySwitchLosesNoEpochWhileOneCoordinatorIsLeft` is the same without the restart, and passes.

## Cost

None.
