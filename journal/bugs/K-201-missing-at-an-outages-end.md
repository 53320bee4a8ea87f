# K-201. A healthy switch was in no revision of the epoch in which an outage ended

**A lead that did not show again.** Once, a healthy switch was missing for good from the epoch in which an outage ended.

## How it showed

Found by a model that read what the journal admitted, in seed 104 of [a campaign](../runs/fault-tests-of-the-report-path.md).

## Cause

Not traced. The guess was that a busy switch had discarded frames which a coordinator acknowledged before catching up, and then lost. The simulation does not bear that out.
It did show two other ways to such a loss, in which the switch counts no dropped epoch either: another contributor's report was gone ([K-11](K-11-late-reports-miss-their-revision.md)), or the switch had been cut off during the outage ([R-501](R-501-cut-during-an-outage.md)).

A third way fits the record too. A storm leaves a busy switch little room for its backlog, which goes oldest first, and epochs were then closed after 40 s with no count at the switch.
In 24 simulated outages of all five coordinators, of 6 to 35 s at every phase of a storm, the last epochs of the backlog were revised up to 40 s after their close.
None lost the epoch in which the outage ended, or the two before it. The campaign's own build was not tried.
In [391 more runs with outages amid storms](K-17-eased-tests.md), 16 lacked a busy switch 19 s after the last fault, and each got it within 34 s. So a backlog does come that late, but none was lost.

## Fix

None of those loses a switch any more. It is not known whether one of them was the cause.

## The campaign again

Seed 104 ran again at `f88178e9`, with [the spool](../spool.md) and five voters, for its first 14 faults. Every healthy switch was in the last revision of all 131 epochs, and `LATE_REPORTS` held in 126 of 126 checks, with no excuse for a send buffer.
But the run **failed** on time: `DEADLINE` 10 of 429 (up to 4,805 ms), `OVERDUE` 9 of 27, `CONTRIBUTORS` 6 of 88, `HEARTBEAT` 5 of 120 and `READABLE` once. One answer of the last resort was `degraded` inside its envelope.
Its four cores were shared with simulations, on a machine that was short of processors, so it says little about time.

It ran [once more](../runs/promises-on-the-new-report-path.md) at `44286660`, again on four cores that were not idle. No switch was lost in 101 epochs, and the run **failed** on time again.

Later the simulation's tests of lost reports ran once on the code that [pulls backlogs](../owed-reports.md) and [keeps a silent switch's epochs](K-3015-long-cut.md): `NoReportGivenUpTest`, `OutagesTest`, `OutagesOnFullUplinksTest` and `UnhealthyFleetTest`. None showed such a loss. The campaign itself has not been run on that code, nor on idle cores.

## Test

No test shows it, so none is marked: no run of the present code is known to fail in this way. `OutagesTest.noEpochIsLostWhileRestartedCoordinatorsCatchUp` tries the guess, and passes. `NoReportGivenUpTest` looks for any such loss.

## Cost

None.
