# A review of the documents

A model that wrote none of the code listed [the promises](../../lab/promises/PROMISES.md) of `0f1b7579`, and where that commit's documents fell short of them. "The older list" is the list of promises at that commit.
[K-61](../bugs/K-61-documents-are-untrue.md) says what became of each contradiction.

## Where the documents promise less

### Than the goals or the rule

1. **P8.** The deadline needs a caught-up majority, clocks within 250 ms, bounded round trips, processor time and disk room (guarantees.md). Large epochs wait for their merge by design (merge.md). README.md reports 3.5 s. Also K-3, K-16, R-10.
2. **P9.** A full link takes "far fewer than 500 queries, and only from replayed traffic" (README.md): 175 or 295 (performance.md). Samples give no distinct counts, and flow exports miss every first answer.
3. **P3, P8.** The answer may be `no_data`, or cover one coordinator's switches (merge.md).
4. **P1, P11, P76, P78.** They bind one cluster id. Forcing or restoring gives up acknowledged data; recovery.md's cases A to D promise nothing.
5. **P78.** Irreplaceable reports are dropped when the 2.5 MB buffer fills, after 40 to 100 s, or when memory is short (protocol.md, merge.md). Also K-11, PF-18, PF-19.
6. **P77.** In a roll call a node votes before it is caught up, though only for the newest log (recovery.md).
7. **P19.** It holds with probability 1 − delta ("about nine wrong answers a day"), for honest switches and unknown seeds (guarantees.md). Records after the seal, and the miscounts of input-limits.md, are excluded.
8. **P32.** Accuracy is promised only inside an envelope, and Q-7, Q-8, Q-9, K-7 and K-12 degrade inside it. Price rises under fourfold are not reserved (admission.md).
9. **P40, P41.** A counter may take 48 bytes (accuracy.md); 64 MB of rings and a listener's 512 MB are uncounted. PF-7 limits the 2 Mbps to certain platforms.
10. **P93.** A switch derives its own thresholds from the coordinators' totals (design.md).

### Than the older list

11. **P2, P17, P53** now exclude what "no node can know". The older preamble concedes this, but not its rows.
12. **P13** gains the 570 ms exception for a recovering switch. **P33** gains the fall below a twentieth.
13. **P21.** Counted losses now also make `total` an estimate (CHANGELOG.md).
14. **P38.** "Fits when it is submitted" is now "an offer holds no room".
15. **P39.** Cheap queries were "accepted" in storms, and now "may" use a reserve. A large distinct count may be refused while room is free.
16. **P58, P59.** A reboot while another of three voters is away now stops the cluster. "No process ends by itself" is unstated.
17. **P61.** "Without missing a deadline" is unstated. Changing voters online is withdrawn.
18. **P62.** Restored queries' idempotency keys are unmentioned.
19. **P67.** "Cannot have cheap queries refused" is gone.
20. **P68.** "Refused everywhere" now covers only nodes that have heard. A stolen coordinator's key needs a new cluster.
21. **P50** allows 100 s more with flow exports, and **P71** a second incident (A-30). Unstated now: a valid token never gets 401 (**P43**); stalled disks (**P60**); a coordinator's one-line configuration error (**P74**).

## Contradictions

1. **Inside the envelope.** guarantees.md makes no exception, and the contract one. accuracy.md, sflow.md, overload.md and limits.md make more.
2. **Revision 0.** The contract includes every healthy switch. merge.md (last resort), metrics.md (deferred) and sflow.md (no matching sample) leave some out by design.
3. **Full disk.** It "loses nothing" (contract), yet answers come "without the reports that no longer fit in memory" (runbook.md). Resizing "loses nothing", with a like caveat.
4. **Round trips.** The deadline covers the configured value, up to 120 ms (guarantees.md, configuration.md). K-16 says 40.
5. **2 Mbps.** "Never" (guarantees.md), against PF-7.
6. **Counters.** The contract counts "batches being sorted"; accuracy.md exempts "the lists that walk one batch".
7. **Delta.** The contract allows any between 0 and 1; accuracy.md cannot guarantee under about 10⁻¹⁵.
8. **Ordinary routers** contribute (contract), but not with whole-second times (flow-exports.md), nor a quiet softflowd (I-17).
9. **4,096 entries** are for a field (query-language.md), a filter (limits.md) or a query (admission.md).
10. **"Offers hold"** (CHANGELOG.md), against "an offer holds no room" (admission.md).
11. **Revocation.** Every node refuses (access.md), or only those that heard (security.md). A revoked key keeps no effect, yet grown envelopes stay (security.md).
12. **Restore.** api.md sends readers of `POST /v1/restore` to the runbook, which describes only an offline restore.
13. **Secrets over HTTP** are refused (alerts.md), yet saved ones work and `--allow-plain-http` exists (CHANGELOG.md).
14. **"Every alert is delivered"**, yet none past retention, and Alertmanager gets only last states (alerts.md).
15. **Routes** never match uncounted traffic, yet outlive an edit of the `WHERE` (mitigate.md).
16. **Traces.** The contract skips other frames; in traces.md an ambiguous one makes the switch `missing`. Pseudowires are "skipped" there, and "counted rightly" in CHANGELOG.md.
17. **Figures.** Best epsilon at 10 Gbps and 1 in 1,024: 11% (sflow.md), 12% (README.md), 15% (names.md). Latest merge: 1.8 s (design.md), 2.25 s (merge.md). A live switch's clock: 255 ms (protocol.md), 250 (metrics.md).
18. **Open bugs.** The older list cites L-18, R-17, I-28, S-7 and Q-16 as open; known-issues.md lacks them.
19. **Features.** The contract states section (c) as present. The documents omit it, or deny it (names.md: AS numbers; query-language.md: negated addresses).
