# Testing owed reports and the handover

A model that had not written them read [owed reports](../owed-reports.md) and [the handover at a restart](../bugs/K-3001-a-restart-loses-undelivered-reports.md), and tested both on real processes. It found four bugs, of which one gave a wrong answer.
The load average was 90 to 280 on 32 cores, and a coordinator took up to 95 s to start. So these runs say nothing about deadlines.

## What failed

| id | what | shown | control |
| --- | --- | --- | --- |
| [R-4403](../bugs/R-4403-restarted-duplicates-are-counted.md) | Two processes of one switch restart in an outage, and one's half of the traffic counts as the whole | 2 of 3 | passed |
| R-4404 | In a rolling upgrade, an old leader does not read an upgraded home's debts. A switch with a narrow link lost all 6 epochs of a cut of 27 s | 2 of 2 | passed |
| R-4402 | The coordinators restart beside a dead switch and a dead coordinator. The presumed debt never ages, and a point came 589 s after its end | 2 of 2 | passed |
| [R-4401](../bugs/R-4401-a-restart-looks-like-a-duplicate.md) | Beside coordinators of 0.2.0, a restarted switch is taken for a duplicate | 2 of 2 | passed |

In R-4403's run that showed nothing, the seals were probably still held for the rival. Its script now stops one process at the end, and then showed it, and passed after the fix. The control ran without that step.
R-4404's link carried 1.35 times its reports. At 1.6 times nothing was lost.
R-4401's script first judged by revision 0, and failed once after the fix, when the switch took four epochs to start. It now judges by the coordinators' count of duplicates, which was 0 in that run too.

## What held

Each of these runs had a dead switch. No answer that was counted against the traces was wrong or changed.

| run | answers and revisions counted | lost |
| --- | ---: | --- |
| A busy switch restarts five times, through a cut and an outage with `reports/` deleted | 1,294 | None of the cut's 9 sealed reports. The first lead has the rest |
| Two switches are cut off for 87 s, and one restarts three times. The leader is killed | 806 | Nothing |
| The same, while two other clusters started | 624 | The restarted switch's 12 reports: see the second lead |
| Coordinators are upgraded one by one beside switches of 0.2.0, with four cuts and an outage | 215 | Nothing |

No switch sent its reports in a loop. But no pool evicted an epoch, so **asking again after an eviction was not tested.** Nor were sites, collectors of flows, or wrong clocks.

## The changed tests

The handover changed no existing test. These verdicts on the other change come from reading.

| test | verdict |
| --- | --- |
| `UnhealthyFleetTest`, a long cut | **Weaker.** The cut of 300 s still loses reports, and its marked case was removed. No marked test shows that loss now |
| `UplinkTest.aHomeThatHadNoRoomIsSentExactlyWhatItLacksAgain` | **Narrower,** and the design's table omits it. Its epoch is now sealed, since an open epoch's dropped frames are sent again only after its seal. That costs time, and no report |
| `UnhealthyFleetTest`, a busy switch's cut | As strict about losses, at the same 80%. Its time is three times as long there. The old limit had never been met, and is kept at 72% |
| `OutagesTest.aDeadSwitchKeepsNoEpochOpenBeyondItsTime` | As strict. The longer wait is a recorded cost, bounded on both sides, and later epochs keep the old limit |
| `LateExportsTest` | Stricter at 72 s. It has no case between 89 and 200 s, where the claim of two minutes ends |
| `BacklogsEnd` | Rightly excuses one switch, only for seals made while the voters' clocks are wrong |
| `SimulatedCluster` | It now forms at wire version 10, so by default nothing simulates a cluster before `upgrade finalize` |
| `CutOffSwitchesTest`, `AwaitedReportsTest` | `OwedReportsTest` has their rules, except for a node that stood still. No unit test calls `awaitsReports` now |
| `FullStoreTest`, `LongWindowTest`, `ReportStoreTest`, `SendBufferTest`, `SenderTest`, `SpoolTest`, `BacklogAndOpenEpochTest`, `HurriedMergeTest`, `EpochNeedsTest` | As strict |
| `4-counted-once.patch` | The same defect, and it applies. It was not run |

## Leads

- Switches that restarted during an outage were missing from up to 20 of its later epochs. A new process has no plan until a coordinator answers, and these started slowly. The logs were not kept, so no other cause is ruled out.
- The 12 lost reports fit a successor that was too starved to connect within the 90 s. But a successor's status claims an inherited report only once that is in the send buffer. If it ends before then, its word has already ended its predecessor's claim.
- Once, just after all coordinators had restarted, one of two duplicates was counted in an epoch that it had measured itself. It did not repeat.
- Once, beside two duplicates, an outage's answers came at only one epoch in 5 s, and four were still absent when the run ended.
- Read: a switch whose clock is minutes slow claims nothing, until an outage leaves its epoch unfinished. It may then keep every epoch open for that long.
- Read: `SendBuffer` remembers one dropped epoch. With a failing spool, an inherited epoch and the open one can both be dropped, and the rest of one then kept as if it were whole.
