# K-17. Tests and checkers had been eased

**Open.** The simulation's sweep still excuses a late report when two coordinators have died before it or a contributor's was on a disk, and that switch has died too or is busy. On full links the tests let a revision be late. So a passing sweep does not show that the rest of K-11 is absent.

## How it showed

Found by an independent review of what the journal and the docs admitted, at `71beb445`.

Five tests had been loosened or switched off after they failed, and the checkers had excuses that the contract does not allow.

## Cause

Tests were changed where the system should have been.

## Fix

- `FULL_LINKS` has all invariants. `SimulationTest` still leaves two of them to marked tests, one for each. About one seed in twenty fails `HealthySwitchesContribute`, and asking for `LateReportsRevised` there failed in seed 6, for [K-11](K-11-late-reports-miss-their-revision.md).
- `NARROW_LINK` draws a queue of 50 ms or of a second.
- Five coordinators at 0.7 must keep the deadline, and a full link must give 70% of itself to whole switches.
- `PlanArrives`, `LateNotLost` and `NEW_QUERY` no longer excuse a query that was saved as the majority fell.
- `OnTime` no longer excuses an election with a second fault.
- `lab check` asks for every healthy switch, and not for 99%, so there is nothing to weigh by traffic.
- `LateNotLost` no longer excuses busy or padding switches in any fault, nor any two deaths. `LateReportsRevised` no longer excuses two failures.
- `lab check` no longer excuses the late reports of an epoch that lacked a majority.

One excuse remains, because a sweep without it would fail until [K-11](K-11-late-reports-miss-their-revision.md) is fixed: `Evidence.mayHaveLostEveryCopy`. `Invariant.ofLateReportsWithoutExcuses` lacks it.
It used to cover a death at any time, and now covers only one before the report can have been written. Without it, seeds 1 to 300 of `STANDARD` pass, and 3 of seeds 101 to 200 of `FULL_LINKS` fail, each with all coordinators killed before an epoch's first answer.

These conditions are the contract's own:

- Nothing is published without a majority, so a revision's time begins again when that is back.
- A busy switch that reaches no coordinator for longer than its 2.5 MB last cannot report. After no coordinator has answered at all for over 10 s, `lab check` excuses a switch that says by the revision's time that it has dropped an epoch, and no other. At first it skipped the whole epoch, which hid some of K-11.
- `lab check` cannot see when a report arrives, so it gives a held switch the 10 s that a full send buffer takes at 2 Mbps. The simulation counts from the arrival itself.

## Test

`KnownGapsTest.lateReportsAreRevisedWithoutExcuses` is marked as expected to fail, and still does now that small epochs are written before their answers. `CheckerTest.anOutageExcusesNoSwitchThatIsNeverRevisedIn` holds the checker to its rule. The restored tests that still fail are marked for [PF-4](PF-4-healthy-switch-misses-revision-0.md).

## Cost

None.
