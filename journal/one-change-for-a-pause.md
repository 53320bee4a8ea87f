# One change of the view for one pause

## The problem

In [a rough storm](runs/after-the-known-losses.md#the-rough-storm-collapses), collections of about 600 ms were followed by over 30 changes of the view, and a collapse.
Each change begins another merge, and a coordinator that is left out has its switches decoded a second time elsewhere.

The simulation showed part of it with no load at all. One coordinator was paused once, for 250 to 1,200 ms. In over half of 40 seeds its peers' views changed four times, where two are needed: out, in, out for the hold-down, and in.

A starved run with 4,000 switches showed a second fault. Two of five had been killed, and a third stood still. For 60 ms the two that worked had the view `[0, 3, 4]`: the two dead ones and the paused one.

## The causes

1. **A link ceased to be late with the first heartbeat after the pause.** The coordinator that had woken had not yet read that it was blamed, so it had not asked for its hold-down.
2. **Its request left one statement late.** `judge` made its statement first, and decided on the hold-down afterwards. The heartbeat between the two acknowledged the complaints, and asked for nothing.
3. **The smallest cover can be the accusers.** Two coordinators that complain of three are a smaller cover than the three. The two then took themselves for the faulty ones.

## The options

| option | result |
| --- | --- |
| A coordinator that finds that it stood still asks for its hold-down at once | Not built. When all stand still together, all would ask, and two healthy ones would be left out. It would also be a second judge of the same pause. |
| The peers keep a link late for the whole hold-down | Not built. Every exception to the hold-down, as after an outage, would have to be decided by each peer. |
| A link stays late until the peer has acknowledged the complaint, and the request goes into the same statement | Kept. No view changes over twice in 80 seeds, half of them on hosts that lose a third of their time. The two parts were tested only together. |
| Coordinators that nobody has heard are left out before any cover is chosen, while a majority is heard | Kept. Two deaths and a pause now count as a congestion, in which only silent coordinators are left out. |
| In a shortage of processors, keep a silent coordinator in the view for the 2.25 s that it keeps its switches | Not built. A frozen coordinator would then stop every merge for that long, and [K-64](bugs/K-64-simulations-pass-by-their-seed.md) is late already. |

## What it gained

Two runs of the storm with two killed had 4,000 switches, on cores that other work starved. They are not a fair pair: the first had a load of 70 to 120 and stolen time, and the second a load of 15 to 48 and none.
In the second, a pause after the two deaths changed no view. One later stall, at the onset of a shortage, still took a coordinator out for 60 ms. Both runs were late by seconds, for lack of processors.

## What is left

- A pause of one coordinator still costs it 5 s out of the view, and its switches move away and back.
- `PlanDelivery`, `Workers` and `SwitchInbox` still measure their own gaps. They share the thread of `FailureDetector`, and could read one clock that stops in a pause.

## Cost

A link is late for up to a heartbeat and a round trip longer. The product has about 35 more lines, with the new metric `view_changes_total`.
`PausedCoordinatorTest` and `MembershipViewTest.aPauseAfterTwoDeathsBringsNoDeadCoordinatorBack` hold the two fixes.
