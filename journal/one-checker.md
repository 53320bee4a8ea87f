# One checker of promises

**Outcome.** The simulation and `lab chaos` are judged by the same class, `lab.check.FivePromises`. What only the Python tools checked under faults is now part of every chaos run, and the Python is deleted. Commit `e4d6a12b` is the last that is sure to have it.

## The problem

There were three checkers, and each had rules that the others lacked.

| checker | lines | only it checked |
| --- | ---: | --- |
| `lab.check` | 1,990 | the API's replies, streams, forced starts, a degraded answer's reason |
| `lab.simulation.invariant` | 757 | that no report is lost for good, and answers under edits |
| `lab/promises/*.py` and `check` | 3,846 | edits, alerts, `latest`, histories, offers and tokens on real processes |

CI never ran the Python, and it knew nothing of ranks, chosen thresholds or the spool. Its runner also had to read a column of `lab chaos`'s table, because `lab chaos` could pass a run in which a healthy switch never reached an answer.

## The options for the two Java checkers

| option | verdict |
| --- | --- |
| The simulation writes a whole `History` of HTTP calls | Rejected unbuilt. It has no API, so it would invent calls and `/readyz` replies, and would write and parse each answer again. |
| One list of faults, and one rule for what they excuse | Rejected unbuilt. The simulation knows how many failures a fault amounts to, and whether a switch had the plan. Clients know only when a coordinator said that it was ready. A common rule would have to be the looser of the two. |
| **One view of the answers, and one interface for the rest** | Chosen. Each driver fills an `AnswerHistory`. Its `Terms` say what the faults leave owed and what the traffic was. |

The simulation keeps five checks that need its insides: when a report arrived, which plan a switch had, the replicas' bytes, the counters of damage, and notices. It still counts with its own `Question`, and real processes with `Oracle`. Neither uses the product's filters or counters.

**Each side gained from the other.** Real processes gained `NOT_LOST`. The simulation gained `VERSION`, the check of a degraded answer's reason, and limits that are the checker's own and not the product's constants.
One comparison is looser in form: a key's own threshold in the simulation is compared within one part in a billion, where it was compared exactly. `TWO_DOWN` and `OK_TWO_DOWN` were other names for `CONTRIBUTORS` and `OK`, and are merged into them.

**Seeds keep their meaning,** since the checks run after the simulation and draw nothing. These are single runs on busy cores, before and after:

| scenario, seeds | failing seeds, both times | processor seconds before | after |
| --- | --- | ---: | ---: |
| `SITES`, 1 to 40 | 37 | 140 | 150 |
| `CHANGES`, 1 to 40 | none | 145 | 136 |
| `WINDOWS`, 1 to 20 | none | 95 | 104 |
| `FULL_LINKS`, 1 to 16 | 6, 7 and 16 | 193 | 185 |

Each failing seed broke the same promise in the same epoch under both checkers. `SpoiledRunTest` spoils a simulated run in five ways, and `CheckerTest` spoils a record for each ported check.

## How a left-out switch got through

After an outage a report has 40 s to be revised in. A chaos run ended 20 to 25 s after its last fault, and the checker skipped whatever was not yet due. So the last outage of a run, which in a short run is the only one, was never checked for left-out switches.
The clients now go on for up to 30 s while an answer lacks a switch that no recent fault named. A run without such an answer is no longer than before. This cause was found by reading the checker. `lab/defects/2-omitted.patch` plants such a defect, but neither it nor the other nine had been run when this was written.

Three short runs of real processes tried the new client, on busy cores. One with `clock-10s` and `--isolate` passed. One with two pauses and `kill-all` broke only the first wording of `ALERT_FIRES`, as told below. One with `forced-start` shared three cores with another cluster and a compiler, and broke `DEADLINE`, `CONTRIBUTORS` and `OK` in epochs without a fault.

## Wrong guesses

- **An alert's `since_epoch` is the first epoch that lists its key.** The first real run broke that. After an outage the newest answer is published first and raises the alert, which then stands for the older epochs. The documents say so, and the check now follows them.
- **Offers can be checked amid the churn.** A refusal took about 400 ms, and another submission overlapped all three of the first run, so `OFFER` was untested. One more refusal is now asked for at the end, when no other client is active.
- **A refusal may not be repeated, since it could be admitted a moment later.** That comment was out of date. Repeating it made the existing `IDEMPOTENT` check that a 422 is final.

## What became of each Python check

The recorder's checks:

| its name | now |
| --- | --- |
| `EDIT_SAVED`, `EDIT_EPOCH`, `EDIT_VERSION` | ported: `IDEMPOTENT`, `QUERY_KEPT`, `FIRST_EPOCH`, `VERSION` |
| `ALERT_FIRES`, `ALERT_TRUE`, `ALERT_NOT_EARLY`, `ALERT_ORDER`, `ALERT_ID`, `ALERT_ONCE`, `ALERT_RESOLVED` | ported for a webhook: `ALERT_FIRES`, `ALERT_TRUE`, `ALERT_ORDER`. That an alert ends soon after its hold-down is left to `AlertSimulationTest`, and Alertmanager to `AlertsIT` |
| `RULE_KEPT`, `RULE_ENDS` | ported: `RULE_KEPT` |
| `LATEST`, `HISTORY`, `AUDIT`, `CLOCK_SHOWN`, `LIMITS` | ported under those names. `LATEST` no longer allows 8 epochs whenever there was a revision. `LIMITS` explains its query and does not submit it |
| `FINAL_422`, `KEY_REUSED` | ported: `IDEMPOTENT`, `REPLIES` |
| `STREAM_NARROW` | ported: `STREAM` |
| `TOKEN_KEPT`, `REVOKED_WRITE`, `REVOKED_READ` | ported: `TOKENS` |
| `STREAM_REPLAY`, `STREAM_OPENS`, `STREAM_KEEPS_UP`, `STREAM_ALL`, `REVOKED_STREAM` | covered: `STREAM`, `REPLIES`, `StreamsTest`, `AccessTest` |
| `RETENTION`, `EXPIRES` | covered without faults: `QueriesTest.revisionsHistoryAndRetention`, `FullDiskIT` |
| `METRICS`, `METRICS_LATEST` | covered without faults: `CurrentAnswersTest`, `MonitoringIT`. The scrape picks its answers with the code that `LATEST` checks |
| `MALFORMED`, `ROLES`, `ALERT_LIST` | covered: `QueryJsonTest`, `AccessTest`, `AlertsTest` |
| `INCIDENT_KEPT`, `FOLLOW_UPS_END` | covered: `IncidentsIT` |
| `NOTICE_TRUE`, `NOTICE_COMES` | covered: the simulation, `EarlyNoticesIT` |
| `BOUND_INGRESS` | covered without faults: `IngressAndLabelsTest` |
| `WINDOW_START`, `WINDOW_KEEPS`, `BOUND_WINDOW`, `TOP`, `OWN_THRESHOLD`, `BOUND_LISTS` | covered: `WINDOWS`, `BOUND` and `FORM` with `--windows`, and in the simulation |
| `LIST_KEPT`, `LIST_ACCEPTED`, `NAME_KEPT` | covered: `CHANGE_KEPT`, `REPLIES` |
| `SAME_201`, `ONE_QUERY`, `ADMITTED`, `SAME_DELETE`, `QUERY_SWITCHES`, and those with a Java check's name | covered: `IDEMPOTENT`, `REPLIES`, `LAST_EPOCH`, `NEW_QUERY`, and the check of that name |

The scenarios:

| scenario | now |
| --- | --- |
| `recorder-*` | `lab chaos`, by the table above. Its clocks that are hours off are in `WrongClocksTest` and `OutagesTest`, and its twin switch in `DuplicateSwitchTest` |
| `chaos-live`, `-windows`, `-changes`, `-files`, `-histories` | ported: `lab/campaign` runs them after its six clusters |
| `chaos-3`, `chaos-5`, `chaos-storms`, `overload`, `notices` | these only called `lab chaos`, `lab/overload` and `lab flood --faults` |
| `list-again` | ported: `UnusualOrdersTest.aSwitchThatSleptWhileAListWasRemovedAndMadeAgainUsesNoOldLabel` |
| `offers`, `offers-with-room` | ported: `OFFER`. Also `OffersIT` and `AdmissionPolicyTest`. Taking an offer at another coordinator or after a fault is dropped, since traffic may have changed by then |
| `list-outage`, `list-failover`, `changes-through-a-pause`, `forced-start`, `revoked-coordinator` | covered by the faults of those names |
| `rolling-restart`, `kill-everything`, `switch-clocks`, `restarted-admission` | covered: `OutagesTest`, `StatsCoverageTest` |
| `alert-outage`, `late-alert` | covered: `QueuedAlertsTest`, `LostAlertsTest`, `RevisionFollowerTest` |
| `revoked-stream` | covered: `StreamsTest.aCoordinatorThatCatchesUpSendsARevokedTokenNothingFromAfterTheRevocation` |
| `restore`, `fast-`, `slow-` and `prompt-forced-start` | covered: `RunbookIT`, `HistoriesIT` |
| `retire` | covered without the leader's death: `UnusualOrdersTest`, `StaleParticipantTest` |
| `members`, `aggregators` | covered: `MembershipIT`, `ReplaceVoterIT`, `RolesIT` |
| `command-line`, `problems` | covered: `CommandLineIT`, `HighwaterClientTest`, `StatusIT`, `CurrentAnswersTest` |
| `batch`, `edits`, `long-windows` | covered: `BatchesTest`, `EditIT`, `EditsTest`, `OwnLimitsIT`, `WindowsIT`. No test kills a real process in the middle of a batch |
| `sparse-traces` | covered in parts: `SourceCursorTest`, `IpfixTraceTest`, `PcapTraceTest`, `RoutingFieldsTest` |
| `many-keys` | covered: `KeyFloodTest`, `OverbookingTest` |
| `mitigation` | covered: `AlertDeliveryTest`, `RouteLeasesTest`, `KilledMitigationIT`. Waiting out a real lease beside GoBGP took 13 minutes, and is dropped |
| `send-buffer` | `SendBufferTest` and `SpoolTest` check the accounts. Reading a heap dump is dropped, with `heap_dump.py` |
| `shared-process` | `EXACT_TOTAL` checks switches that share a process. Counting their sockets is dropped: each has its own certificate, and `SwitchPortIT` shows that none can report as another |
| `pipes`, `pipe-in-outage`, `open-inputs` | covered: `PipeGapsTest`, `LiveCaptureRulesTest`, `FlowExportLimitsTest`, `ProbeExportsTest`. The scenarios that piped a local tcpdump test an input that is now refused |
| `exporters`, `real-exporters` | covered: `ExportGapsTest`, `SflowHoldUpsTest`, `LiveSourcesIT`, `LiveTrafficIT`. Pausing a real pmacct is dropped, since those tests play what it sends |
| `attack-traces`, `attack-sflow` | covered: `IncidentsIT` |
| `demo`, `deployment` | covered: `DemoIT`, `DeployIT` |
| `tutorial` | dropped, and nothing replaces it. It followed the page's commands in a fresh clone, and checks no promise under faults |
| `soak.py` | `lab bench --scenario soak` has an hour without faults, and `GrowthTest` has faults in virtual time. An hour with both on real processes is dropped |
| `wire_meter.py` | covered: `BUDGETS` with `--isolate` |
