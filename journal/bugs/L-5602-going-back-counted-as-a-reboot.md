# L-5602. Going back to 0.2.0 counted as a reboot

**Found by** a model that tested the fix of [L-3701](L-3701-a-fast-clock-unseated-the-others.md) and had not written it.

**How it showed.** Before `upgrade finalize`, one of three voters was dead, and another was restarted on 0.2.0. Neither survivor was ready until the dead one returned. Nothing was lost.

**Cause.** That fix added two fields to each peer's `ClockOffset` in the durability mark. 0.2.0 takes a mark with an unknown field for no mark. Only the upgrade had been tested, and not the way back.

**Fix.** L-3701's fix was taken back, so the mark has the fields of 0.2.0 again.

**Test.** `MarkFieldsTest` lists the fields of a running voter's mark, and fails with those two. The tester's script passes.

**Cost.** L-3701 is open again. A mark that was written by a build with that fix, of which none was released, counts as none.
