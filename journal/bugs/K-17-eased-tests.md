# K-17. Tests and checkers had been eased

**Open.** The eased tests are restored, but the simulation's sweep and `lab check` still excuse some late reports. So a passing run does not show that K-11 is absent.

## How it showed

Five tests had been loosened or switched off after they failed, and the checkers had excuses that the contract does not allow.

## Cause

Tests were changed where the system should have been.

## Fix

- `FULL_LINKS` has all invariants, and its padding switches count as busy. `SimulationTest` still leaves two of them to a marked test, since about one seed in twelve fails them.
- `NARROW_LINK` draws a queue of 50 ms or of a second.
- Five coordinators at 0.7 must keep the deadline, and a full link must give 70% of itself to whole switches.
- `PlanArrives`, `LateNotLost` and `NEW_QUERY` no longer excuse a query that was saved as the majority fell.
- `OnTime` no longer excuses an election with a second fault.
- `lab check` asks for every healthy switch, and not for 99%, so there is nothing to weigh by traffic.

These remain, because a run without them would fail by chance until K-11 is fixed:

- `LateNotLost` excuses two deaths and busy switches, and `LateReportsRevised` two failures. `Invariant.ofLateReportsWithoutExcuses` has neither excuse.
- `lab check` gives a held switch 10 s to send before its 10 s begin.

## Test

`KnownGapsTest.lateReportsAreRevisedWithoutExcuses` is marked as expected to fail. The restored tests that still fail are marked for [PF-4](PF-4-healthy-switch-misses-revision-0.md).

## Cost

None.
