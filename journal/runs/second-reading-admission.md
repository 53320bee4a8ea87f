# A second reading of the refit of admission

By reading alone, and by someone who wrote none of it. It covered [the changed tests](test-changes-admission.md), `Reservations`, `FreeCapacity`, `QueryAllowance`, `SnapshotTrust`, `StatsCoverage` and the grouping of switches. It did not cover the cost formulas.

| test | verdict |
| --- | --- |
| `EnvelopeIT`, and the four that fill the network | As strict. They fill it further, and assert the same. |
| `StatsCoverageTest`'s pause | As strict for a pause. The old one was really a cut, and that stays marked. |
| `OverbookingTest`'s words | Equivalent: a full uplink still holds no more than the planned words. |
| `everyOfferOfAnEpsilonIsAdmittedAfterAnotherSample` | Unchanged but for its mark. |
| `RefreshScheduleTest` | Follows a slower schedule. A steady fleet's picture can be older than before. |
| `theSwitchesThemselvesTakeSomeOfTheCoordinatorsTime` | Still exact. Its rate went from 100,000 to 52,000, and a switch's cost from 30,000 reports to 15,000, which the list of changes did not say. |
| `Readmission` | **Weaker in one clause.** What is kept for cheaper queries can be 40% of a budget, and was no part of the first cost. So the 90% clause will nearly always hold when a count is refused. The 95% clause is as it was. |

Nothing was found that gives a wrong answer. One thing may overbook. `promisedAt` holds a standing query at its reservation until its price has risen fourfold, whether noise or a real change of its traffic's shape raised it.
The correction from measured use does not catch that, since it is measured against the new price. Such room can be given out twice, and answers would then be `degraded` inside their envelopes.
