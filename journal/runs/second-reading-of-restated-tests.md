# A second reading of the tests that were restated for recovery and live input

A reader who wrote none of the changes read the diff of the tests and checks from `d24b93b8` to `f3c2b08d`, and `1b475db6`. The authors' accounts are the files `test-changes-*.md` beside this one.
Each change is **as strict**, has its subject **withdrawn** by the contract or the design, or was **eased**. A † marks what no account names.

Nine deleted classes of unit tests were judged by their cases' names, and not line by line: `RejoinPolicyTest`, `HonestVotersTest`, `MoveBackTest`, `ReplacedMachineTest`, `UnseenFaultsTest`, `LaterHistoriesTest`, `UnfinishedChangeTest`, `LocalProbesTest` and most of `StartConfirmationTest`.

## Eased

Each was restored. **The product fails two.**

| test | how it was eased | now |
| --- | --- | --- |
| `StartConfirmationTest.aBackupThatIsRestoredByAFastClock…`, and its like in `AlertsTest` and `HistoriesIT` | They moved to the offline restore, though the API's remains | **Fails.** A sole fast voter that has heard no switch answers nothing for a day. It passed at `d24b93b8`. [L-18](../bugs/L-18-forced-start-on-a-fast-clock.md#a-restore-through-the-api) is open again, with a marked test. A new case on real processes passes with the switches heard |
| `aRouterThatNamesTheBundleOnIngress…`, marked | It became a passing test that demands `missing`. That is right without counters, but with them the router has no twin | **Fails,** as it did. It is marked again, with counters ([I-28](../bugs/I-28-sflow-from-egress.md)) |
| The checker, after a forced start † | Whatever the founder's disk lacked was excused, however old, and the product's own code reads that disk. Had it lost every query, `QUERY_KEPT` would have passed | An excuse also needs the old bound, of 1 s before the fault. A new case in `CheckerTest` passes, and so does `ChaosIT`'s forced start |
| Two cases of `MovedVoterIT`; `CombinedFaultsIT.aNonVoterThatWasAway…` | A wrong admission had 2 s to show. A stated reason does not prove that a node goes on waiting | 10, 30 and 10 s again. They pass |
| `CombinedFaultsIT.aVoterThatWasAwayVouchesForNoOtherOfFiveVoters` † | Its first five writes were dropped | Passes with them |
| `MembershipIT.aNonVoterWhoseRemovalSpanned…` † | The node lost its disk before it was added again | It runs both ways, and passes |
| `HistoriesIT.aRetiredNonVoterCostsNoNodeItsLog` | Deleted, though nobody lies in it and every step is still offered | In `RevokedIT`. It passes |
| A revocation that is only in the log, in both `HistoriesIT` | The step was dropped. Scanning an unapplied log is withdrawn, but making the file again is not | In `RevokedIT`. It passes |
| `SeededFaultsTest`, after seed 200 | The new condition applied to every number of seats. It also excused more runs from coming back at the end † | It only holds back a fault, and only with two seats. All 900 runs pass |
| `dropsAtTheCardBeneathAVlanCountToo` | No test counted a lower card's drops | `CaptureIT.dropsAtTheCardBeneathCountToo` makes a VXLAN card count real errors, beneath a bridge and a macvlan, which is linked as a VLAN is. It passes |
| `PipedExportsTest.anEpochIsRightOrIncomplete` † | It lost two rows on durations, the stated problem, and the next epoch | Restored, with one difference, below |

The old pipe also spoiled the epoch *after* a record with another rate, or a flow over a close. Those two demands failed when they were put back, and are judged withdrawn: a pipe now has a listener's rules, and that epoch's count is right.
The test demands that count instead. The second demand guarded against a flow that is still held, and `aFlowThatWasHeldBeyondTheStatedDelayGuardsTheNextEpoch` now tests that directly.

The reader's first form of the checker's bound was wrong, and failed `ChaosIT` once. A forced start is recorded as two faults, and it counted from the second, 10 s after the founder was killed. It now counts from the first, as the old checker did, and `CheckerTest` has both.

## Withdrawn

| tests | by what |
| --- | --- |
| `ClockStepTest`: 250 ms off, over a round trip of 120 ms | The fix for S-11. That clock and one that is 280 ms off can give the same messages. **It is a real cost:** a sound switch can be `missing`, and the guarantees now say so |
| `UnusualOrdersTest`'s cap on revisions; `RetentionTest`'s early drops | A full disk holds revisions and drops nothing. The deadlines are kept, and `OutagesTest` demands the hold |
| sFlow's seven passing tests of batches, and I-19's marked ones | A sample belongs to its arrival. None of their inputs has uptimes, numbers or counters that show the hold, or 1.5 s without a datagram |
| The other marked tests of I-5, I-16, I-18, I-20, I-27, I-28, I-30, I-32, I-35, I-36 and K-2 | What no receiver can know. **The twins are accepted,** in `FlowExportLimitsTest`, `PipeLimitsTest`, `SflowTwinHistoriesTest` and `LiveCaptureRulesTest`. Each compares what was received, and demands that the sound history counts |
| `LocalProbesTest`; the cases of a local tcpdump, dumpcap or probe in `PipeGapsTest`, `ExportGapsTest` and `LiveSourcesIT`; `live_input.py`, `follow_the_guides.py` † | `capture://` replaces them. A paused local softflowd was caught, and no longer is |
| `aWriterThatDoesNotNumberItsRecordsShowsNoGap` | One path for each format. The old guide already took a pipe's sequence numbers for its count of losses |
| `LiveTrafficIT` † takes softflowd's and pmacct's settings from the guide no more | The guide dropped them. The settings are the same |
| `UnfinishedChangeTest`, `RemovedVotersIT`, `MembershipChangesTest`, `ReplaceVoterIT`, `RepeatedChangesTest` †; roles in `MembershipIT`; growth in `PartedLogsIT`; the scenario `members` | Voters are fixed. `ListenerTimer` guards a promotion that no longer happens, and has no test |
| `LaterHistoriesTest`, `MoveBackTest`, `ReplacedMachineTest`; joining in both `HistoriesIT`, `MovedVoterIT`, `RecoveryIT`, `CombinedFaultsIT`, `CoordinatorTest`, `RunbookIT` and the fault `forced-start` | Nobody joins without an order, and an address proves nothing |
| Crash records in `RejoinPolicyTest`, `UnseenFaultsTest`, `LinksTest`, `RestoredMachineIT` and `CoordinatorConfigTest`; `VotePolicyTest`'s window | Marks and runs replace them |
| The three forgers of `HistoriesIT`, `twoNodesDoNotGiveUpTheirLogs…`, `HonestVotersTest`, `RevocationCheckingDialerTest`; witnesses in `KnownRevocationsTest`; anchors in `LogDigestTest` and `UpgradedReplicaTest` | Coordinators do not lie. A stolen coordinator's key can now make a switch refuse the honest ones across restarts |
| The rest of `StartConfirmationTest`; `SavedStateFaultsTest`, `StreamsTest`, `StaleAnswersTest` †, `AlertDeliveryTest` †; the scenarios of forced starts | Founding is offline, nothing precedes `Begin`, and old tokens are suspended |
| `SeededFaultsTest`, two seats, seed 200 | [Limit A](../../docs/recovery.md#limits). That is wider than "every disk that held a change is lost": the disk that knew better existed, and did not answer |

## As strict, or stricter

- `SeededFaultsTest` after seed 88: the same excuse, read from every node.
- `EarlierReleasesIT` no longer compares `firing` (`1b475db6`) †. Every archive recorded 0, so it could show no loss, and undelivered alerts now count. **No archive holds a firing alert.** Only `AlertDeliveryTest` covers one of format 2.
- `RandomFaultsIT`, `ProxyIT`, `UnderLoadIT`, `LogDiskTest`, `ReceivedSnapshotTest`, and the kills that became `powerOff`. `RestoredMachineIT` restarts its third voter with its mark, where it froze it †.
- `ReportNodeFixture` and `LongAbsenceTest`, which start 5 s earlier.
- The tests of counted losses, which demand the loss's size, and the restated ones of I-9, I-29, I-34, I-37 and I-40.
- `RouteLeasesTest`, `MitigationIT`, `KilledMitigationIT`, `CommandLineIT`, `AnswerJsonTest`, and `PayloadsTest`, whose 6 MB is `AlertPort`'s limit.
- Marks now name `AssertionError` †. The checker gained `CLUSTER` and `SUSPENDED`. The planted defect `4-retried` only follows a renaming †.
- The remaining changes follow renamed or moved code, or add cases.

## The test lanes

**Every test runs once, and none less strictly.** JUnit's own discovery lists the methods, and `Census` demands one report for each. Assertions are on, and the system tests get Maven's property and variable. `CI=true` keeps all of the sweep's seeds.
The check of formatting needs no Git, so it works in the first tier's copy.

Planted tests were run through `TestExecutor` and `Census`. The whole of `.ci/run` was not run for this reading.

| planted | outcome |
| --- | --- |
| a pass; a marked test that fails | accepted |
| a failed `assert`; a failure in `@AfterAll`; a marked test that passes | refused, as failed |
| a disabled method or class; an assumption in a test, in one row of one, or in `@BeforeAll` | refused, as skipped |
| `System.exit(0)` in a test | refused, as never run |

Removing the extra forks changes no test. Maven now runs the system tests one at a time, so the timed ones need no run of their own. In the lanes they share the disk with other jobs, which is harder on them.
With a pattern, `.ci/lanes` does not check that each selected test ran. `RealCapturesIT` may still skip, as before.

## Three changes after CI's first run

These were read, and not run. Neither of the first two was restored.

| change | verdict |
| --- | --- |
| The simulated greeting, `0206592d` | **As strict as `d24b93b8`, but easier than the run that failed.** No assertion or seed changed, and the model is plausible. Yet it changes the timing of fault tests after they failed, so that they pass. The failing schedules were possible ones, and no test keeps them. Nor can a greeting now be delayed or lost apart from its handshake. That the failures are R-10, K-11 and K-3 was not checked |
| `LiveSourcesIT`'s stamp, `9fff01c4` | **Eased.** It avoids the one second in five in which it failed, and which `d24b93b8` did not avoid. A stamp that close to an epoch's start may rightly be in doubt, but the cause was only read from the code. That second should be a case of its own, which demands the right count or `missing` with its reason |
| `FullDiskIT`'s set-up, `fc38c5ee` | **As strict.** It removes a race with admission, and keeps the traffic, limits and assertions. It now watches the first epoch with traffic, and not the query's first |
