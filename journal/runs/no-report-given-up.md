# Sweeps for lost and late reports

All ran on three cores of a busy 32-core VM.

| run | code | result |
| --- | --- | --- |
| `NoReportGivenUpTest.everyReportThatStillExistsIsRevisedAcrossSeals` with `-Dseeds=1000`: outages, cuts, edits, drains, seals and short disks | `c824e978` | no seed failed |
| the checks of late reports on `FULL_LINKS`, all kinds of fault, seeds 1 to 150 | with K-17's fix, shortly before that | none failed |
| the same where all coordinators are killed, seeds 1 to 110 | the same | **seed 83 had a late revision** ([K-17](../bugs/K-17-eased-tests.md)) |

The last ran for 25 to 35 s after its faults. With the usual 19 s, seed 25 ends while a backlog is still being sent, and `LateNotLost` takes that for a loss.

**An outage of 4,000 packed switches could not be run** at `3ef51a3b`. On those three cores, at a load of 64, `lab up` gave up with 339 of them connected. That was not traced.
The run was to follow a lead: after an earlier outage of five minutes, the first answer that was on time lacked half of the switches.
