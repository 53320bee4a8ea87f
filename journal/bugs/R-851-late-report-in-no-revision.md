# R-851. Once, a late report was in no revision

**A lead that did not show again.** A model that read the journal and had not written it listed it. The run's record is gone, so it cannot be repeated.

In its place, the simulation's tests of lost reports ran once on the code that [pulls backlogs](../owed-reports.md) and [keeps a silent switch's epochs](K-3015-long-cut.md): `NoReportGivenUpTest`, `OutagesTest`, `OutagesOnFullUplinksTest` and `UnhealthyFleetTest`. None showed such a loss. Several ways to it have been removed since that run, and it is not known whether one of them was the cause.
