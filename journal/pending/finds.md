# Finds at `43ab4b1a`

Models that tested the product and had not written it reported these. Their scripts are not in the repository.

## W-204 (crash): amid a rolling upgrade from 0f1b7579, one firing alert takes the whole cluster down
- **Promise.** P112, P8; fleet.md ("A cluster can run two adjacent releases at once", "None of this stops the cluster"). No new feature is used.
- **Seen.** One of three coordinators is upgraded, and comes to lead while an old alert rule fires. Both old ones then fail on "a command of a newer version: upgrade", /readyz gives 503, and epochs lack answers. 2 of 2 runs in which the upgraded node led; a run in which old nodes led to the end passed. Control (no rule): passes. Script: W-204.py.
- **Cause.** The new leader writes `record_incidents`, `follow_up` and `end_follow_ups` (commands.proto 46 to 48) by itself, with no check of ClusterState.wireVersion(), and the version was never raised (WireVersion.java:21). The old ClusterState throws on KIND_NOT_SET. By reading, `sign_on` and `decide_route` do the same. The entry stays in the log, so nobody can go back.
- **Fix.** As W-201: wire 8, and no new command before finalize; or refuse 7 and document a full stop.

## W-205 (crash): a coordinator cannot go back to 0f1b7579 before `finalize`, once it has taken a snapshot
- **Promise.** fleet.md: "Until now, any can go back"; CHANGELOG: "any node can go back until `highwater upgrade finalize`". No new feature is used.
- **Seen.** 2 of 2. The old build loops on "cannot open …/store: Column families not opened: PANES", and is never ready. Without a snapshot (under 1,024 entries) going back worked. Control (old build throughout): passes. Script: W-205.py.
- **Cause.** state/store/Table.java:15 adds PANES, and Database always creates it, so each checkpoint has it. By reading, an old follower that is sent a new leader's snapshot fails likewise.
- **Fix.** Create that family only once the upgrade is finalized (windows are then gated too: W-201). Or make it a new disk format, refused with a plain message, and correct the documents.

## W-206 (loss: wrong figure): while a window fills, alerts and Prometheus give a steady 800 Mbps as "13.3 Mbps (13.1 Mbps to 13.3 Mbps)"
- **Promise.** P19 (the true value lies in the bound) and P50; the help of `highwater_key_upper_bps` is "The most that its true value can be". The contract leaves only *absolute thresholds* unscaled while a window fills.
- **Seen.** No fault; 2 of 2. A share query `OVER 5m` with an alert rule: the webhook's `rate` and `summary` are 60 times too low, and nothing in the alert says that the window is filling. A share fires at its first epoch, so this is the only figure that the webhook gets. `key_bps`, `key_upper_bps` and `answer_traffic_bps` are too low for 5 minutes; by reading, again after every edit that restarts the window. The incident for the same alert says 800 Mbps. The CLI has the same figures, but warns FILLING, and the scrape has `answer_window_seconds`. Script: W-206.py (control: no window).
- **Cause.** core/query/Rates.java, `perSecond(Query, …)` and `format(Query, …)`, divide by `query.windowEpochs()`, not by the epochs that the answer covers.
- **Fix.** Divide values (and a share's threshold and total) by `epoch - window_start_epoch + 1`; keep that count in AlertTrack.

## W-207 (loss: a missed flood): after a switch is paused for 22 s, a flood in that time is in no answer of a windowed query and raises no alert, though every report was merged
- **Promise.** P76 ("pausing… a node may cost time, but never a right answer") and docs/windows.md ("no failure makes a gap"). Each answer is true to its stated `gaps`, and the contract's 3 s allowance for unseen revisions permits this to the letter.
- **Seen.** `OVER 15s`, three epochs of 0.43 T each (1.29 T, epsilon 0.1). The late reports come together, and their epochs are revised within 0.2 s of each other. Revision 1 of the flood's last epoch lacks one or both earlier epochs, and is never revised again. Later windows have slid past the flood. 2 of 2. Control (no pause): listed, and alerted. `--outage` (all coordinators killed) passed 1 of 1, since first answers go in order. Script: W-207.py. It is a race, so may pass by chance.
- **Cause.** aggregation/publish/MergeScheduler.java:314 starts the revisions of up to three epochs at once, each from the panes then in the log. state/store/PaneTable.java:22 accepts an answer that lacks a revision of under 2.5 s ago. `revisable` and `Revisions.isNext` look only at the last epoch's contributors, so nothing repairs it. By reading, flow exports whose epochs are sealed together would do this with no fault.
- **Fix.** Revise a window's epochs in order: start none while an earlier epoch in its window is revisable or being merged. Better, also allow a revision whose only gain is in earlier panes ("a strict superset of reports" permits it).

## W-208 (other): admission underprices `window_memory` 16 to 17 times when one server has most flows, and all windows are then degraded inside their envelopes
- **Promise.** P32 and P33; contract: "admission prices them", "A window is inside the envelope if each of its epochs is". Unlike Q-8, the traffic has the same size and shape as at admission.
- **Seen.** No fault. Each epoch has 600 destinations of 2 to 5 MB (three of 30 MB), and 100,000 small flows to one server. 150 share queries `OVER 5m` are all admitted at 0.4 MB each, on a 700 MB heap (limit 175 MB). All 150 are `degraded`, epsilon 0.30 for 0.10: "the coordinators' memory for windows was exceeded… traffic of 2220791732 against an envelope of 4501600408". 2 of 2. The answer checked was true to its bound. Control (no small flows): priced at 7.1 MB, 24 admitted, none degraded. A larger heap needs more queries or keys. Script: W-208.py.
- **Cause.** admission/cost/PaneCost.java:89 takes the keys above the floor to be the distinct keys among `traffic / floor` *flows* (`curve.keysIn`). A pane keeps keys by *bytes*, so many small flows to one key hide the others.
- **Fix.** Count the keys above the floor from the sample that is weighted by the measure; or use min(all distinct keys, traffic / floor).

## O-201 (loss)

`mitigate withdraw INCIDENT` on a carpet of 90 hosts exits 0, and blackholes 20 hosts that had no route before.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P147, P148 (a key or an incident, 'for all its keys'; returns once the speaker has obeyed).
- **Script:** `python3 o2xx.py withdraw-incident [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2 at a real gobgpd with default settings: 60 withdrawn, 20 newly announced, 10 refused. It held with 30 hosts (the control), and in one run with 60.
- **Cause:** RouteCommands.chosen (cli/mitigate/RouteCommands.java:120-135) takes the keys from the incident's record, which LiveIncident.addAlert (LiveIncident.java:130) cuts to 40 alerts plus those that have routes. `truncated` is not read. The withdrawal frees --max-routes, and the renewal that it triggers announces the alerts that were refused. By the code, `approve` has the same gap.
- **Fix:** Resolve an incident's keys on the server from the firing alerts (or keep every alert of a rule with a route destination), and save the decisions in one command, so that no renewal falls between them.

## O-202 (loss)

`query apply` that adds EARLY announces a blackhole again that the operator had withdrawn, while that alert still fires.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P147.
- **Script:** `python3 o2xx.py apply-undoes-withdrawal [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2 at a real gobgpd. `mitigate list` shows the route as both withdrawn (a-1) and announced (a-2). With a change of WITHIN it held.
- **Cause:** Query.canBeEditedTo (Query.java:73) also compares window and early, though command-line.md says that the same key and measure are edited in place. Change.carryOut (cli/query/Change.java:114-118) copies the rule without its decisions, which are kept by rule number (AlertState.java:146). By the code an approval is lost too.
- **Fix:** Let a rule name the rule that it succeeds, and inherit its decisions for the same key and traffic; or refuse the replacement while a decision stands. Make `early` editable.

## O-203 (loss)

`query apply` that adds `OVER 5m` resolves a steady flood's alert and withdraws its route within 7 s.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P71, P52, P101, P140; command-line.md ('A query with the same key and measure is edited in place'). Kin of A-112, with another trigger and a default rule.
- **Script:** `python3 o2xx.py apply-window [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2 at a real gobgpd, with 13 Gbps against 10. By arithmetic the route stays away for nearly 4 minutes. With a change of WITHIN it held.
- **Cause:** Change.carryOut (cli/query/Change.java:119-129) overlaps the two queries only for `for_epochs`, while the new window has to fill toward its unscaled threshold.
- **Fix:** Keep the old query and rule until the successor's window is full, plus for_epochs; best on the server, so that an interrupted apply is safe.

## O-204 (loss)

An incident's report names a bystander as the attack's main source and vector, because follow-ups drop the rule's filter on the key's own field.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P143 ('They keep the rule's filter').
- **Script:** `python3 o2xx.py follow-up-filter [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2. The rule is `SELECT dst_ip/24 WHERE dst_ip IN (203.0.113.0/25)`; its follow-ups ask about the whole /24. The report has a peak of 12 Gbps and '192.0.2.77, 77%, 40 Gbps, tcp 443'. The same filter written as NOT IN held.
- **Cause:** Target.narrow (coordinator/incident/Target.java:82): `json.putArray(field)` replaces the filter's values. By the code, `dst_ip IN @list` is dropped too.
- **Fix:** Intersect, as KeyTraffic.countedIn does, and keep list conditions. Also put the lead's filter in FollowUpSchedule.digestOf, which ignores edits (read, not run).

## O-205 (loss)

A carpet's incident states its peak as '16 Gbps (15.4 to 16.5)' when the attack on its /24 is 116 Gbps.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P141, P145.
- **Script:** `python3 o2xx.py peak-bound [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 3 of 3, with a rule on hosts only: 8 hosts over the threshold and 200 under. The same report's follow-up rows say 116 Gbps. Without the 200 it held. attacks.md advises a wider rule for carpets, but nothing says that the interval covers only listed keys.
- **Cause:** Attack.totals (Attack.java:39) and Sighting.plus (Sighting.java:80) add up only the listed keys, and that upper bound is given for the covering prefix. By the code, a key such as (dst_ip, dst_port) does the same.
- **Fix:** Where the target is wider than the keys, state the peak as 'at least', or raise it from the follow-ups' matched total.

## O-206 (loss)

`lists import` reads 40 under the heading `Limit Gb/s` as 40 bytes, without a word: a customer at 200 Mbps fires against '64 bps'.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P134.
- **Script:** `python3 o2xx.py heading-unit [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2. Also `Gbps limit`, `Limit (Gbps)*`, `Limit (Gbps) 2027`, `limit_mbit` and `LimitGbps`. `Limit Gbps` held.
- **Cause:** LimitColumn.HEADING_UNIT (cli/names/LimitColumn.java:21, 43-46) sees a unit only at the very end, and only in its own spellings. Otherwise bare numbers are bytes per window.
- **Fix:** Find a unit anywhere in the heading; refuse bare numbers under one that is unit-like but unknown; and print how bare numbers were read.

## O-207 (loss)

A collector rejects a changed file and logs 'Going on with the former configuration', but loses five epochs, three of them from before the change.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P155 ('If they have a mistake, it logs that and goes on as before'), P78, P15.
- **Script:** `python3 o2xx.py collector-mistake [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2, with an IPFIX router whose new port is taken: the latest revisions of epochs -3 to 1 were no_data 55 s later. A misspelt key held.
- **Cause:** ConfiguredSwitches.apply (agent/process/ConfiguredSwitches.java:96-105) stops the old switches before it opens the new sources, which drops the flows that wait for the export delay, and then starts fresh ones. By the code, it hits every router changed or removed in that file, and a valid change drops those closed epochs too.
- **Fix:** Open or bind the new sources first (sharing ports already held), and let an outgoing switch seal and send its closed epochs.

## O-208 (other)

When a collector's last router moves, `fleet apply` leaves that collector's files as they were and does not mention it, so two collectors hold one switch.

- **Promise** (ids of lab/promises/PROMISES.md at ca4fe5e0): P154.
- **Script:** `python3 o2xx.py emptied-collector [--control]`, from a built checkout's root. `PORTS=N` moves its ports. Tested on 43ab4b1a.
- **Showed:** 2 of 2. It held when the old collector keeps another router. Only the files were checked; following the output leaves two processes of one switch, which is R-101's trigger.
- **Cause:** CollectorFolders.write (cli/fleet/CollectorFolders.java:98-112) visits only collectors that the file names.
- **Fix:** Empty the other folders under collectors/, and say 'stop NAME'.

## PF-201. A list's 422 is not final: a retry with the same key saves it, over a later version
- **Class:** other.
- **What a user sees:** `PUT /v1/lists/cust` with an `Idempotency-Key` gets 422. A later version is saved. Once the objection has gone (a cancel, or freed room), the same request with the same key gets 200 and replaces that later version.
- **Promises:** P31, P37 (docs/reference/api.md:22, "final for its key"). No fault is needed. It is not PF-106, whose cause is in `RequestApplier`.
- **How often:** `PF-201.py` 1 of 1, and unprompted in both recorded runs that retried refused lists (seeds 91002, 91003), where standing queries then answered by the refused content. `--control` (no cancel) gives 422 again.
- **Cause:** `PrefixLists.save` (coordinator/.../api/endpoint/PrefixLists.java:145) calls `assess`, which throws the 422 at lines 164 and 179, before `backend.attempt`. The refusal never reaches the log.
- **Fix:** for a keyed request, commit the refusal with the body's digest, as submissions do, and reply with the log's outcome.

## PF-202. For 3 s after every close, envelopes ignore the last whole epoch if only its bytes or packets grew
- **Class:** other.
- **What a user sees:** with no fault, on replayed traces, bytes rise tenfold with as many flows as before. A query submitted up to 3 s after that epoch's close gets a 201 whose envelope is a fifth of that epoch's traffic. At 4 s it is right.
- **Promise:** P35. That allows 2%, so it breaks only where such rises are frequent, or submissions follow them. No answer was wrong. It shares its symptom with PF-6, which known-issues.md limits to storms that routers have yet to export.
- **How often:** 2 of 2 runs: all 27 submissions up to 3 s after the close, and none of 6 later ones (cores 90% and 54% busy). `--control` (steady traffic): 0 of 18. Recorded seed 91003 had 5 of 167 low (3%); those five were not traced one by one.
- **Cause (by reading):** admission/.../decision/Admission.java:272 refreshes the snapshot 3 s after the close (line 49), or sooner by `weight`, which counts only flows (line 286). A switch's forecast also takes only records as its baseline (agent/TrafficStatsReporter.java:96).
- **Fix:** let bytes and packets set off a refresh and a forecast too, as `HeldForecast` does.

## Admitted by the docs and journal of 43ab4b1a, and not in bugs.tsv

From reading only (new docs, journal/bugs diffs and the fault-run records whole; the other journal pages by keyword). None was reproduced.

| id | class | what happens | source |
|-|-|-|-|
| W-1 | time | After an outage a window's newest answer is late (3.6 to 7 s) until the backlog is merged | journal/bugs/W-1-* |
| W-2 | other | A window is degraded inside its envelope: distinct counts after a change of secret, sampled shares while filling, panes cut for memory | journal/bugs/W-2-* |
| K-201 | loss | A healthy switch is in no revision of the epoch in which an outage ended (campaign seed 104). Untraced; filed under K-11 | journal/runs/fault-tests-of-the-report-path.md |
| K-202 | loss | Lazy spare copies, and the bound on copies, add cases in which a report or revision is lost when a switch and its home both die. New; widens K-11 | journal/bugs/K-11-*; journal/twenty-thousand-switches.md |
| K-203 | loss | FULL_LINKS seed 165: in a 62 s outage the one working coordinator stops storing after 42 s, and send buffers overflow (may be R-102) | journal/bugs/K-11-* |
| K-204 | loss | With two of three voters' clocks ten minutes ahead, live pipes and flow exports lost epochs for good; `lab check` fails. Cause only supposed | journal/runs/promises-on-the-new-paths.md, finding 3 |
| K-205 | loss | After a failover an early alert was resolved in mid-flood. Said to be fixed, but "no run followed that commit" | journal/runs/promises-after-the-redesigns.md |
| K-206 | loss | The proof for a window's distinct count ignores that planned levels depend on the lasting hashes | docs/windows.md |
| K-207 | crash | A window's hash secret never rotates, so a sender who reads answers can learn which pairs it misses (P68 says every minute) | docs/windows.md, Limits |
| K-208 | time | A recorded kestrel storm with two killed collapsed: 29% ok, no switches, 3,852 answers not come. No logs; cause guessed | journal/runs/toward-the-targets.md |
| K-209 | time | The soak failed: an answer waited 13.2 s, 136 were no_data, a coordinator took 440 s to catch up (put down to R-10) | journal/runs/soak.md |
| K-210 | time | lab/overload passes in no run, "a regression is not ruled out"; narrow-links 3.5 5 is late with no fault (beside K-44, K-3) | journal/runs/fault-tests-of-the-report-path.md |
| K-211 | time | Each election puts an outage's backlog off: published 100 s after the majority's return, windows unanswered meanwhile (starved cores; beside K-36) | journal/runs/promises-after-the-redesigns.md |
| K-212 | time | With a 4 MB socket buffer, the new listener loses more datagrams than the old. Cause unknown | journal/many-routers.md |
| K-213 | time | At full size six first answers had no switch, and one took 4.2 s (likely R-10) | journal/switch-process.md |
| K-214 | other | With thresholds by label, large customers crowd out a small one's early notice (P129) | docs/early-notices.md; journal/early-notices.md |
| K-215 | other | Under faults, 8 of 20 floods had no alert by their end, in a run that "passed" | journal/runs/promises-on-the-new-paths.md, `notices` |
| K-216 | other | After all coordinators are killed, an early alert is sent again with a start 5 s later; the recorder was loosened and no longer sees it | the same, finding 4 and change 1 |
| K-217 | other | A repeated 422 has no offer or figures (P31: the same reply); the batch check was narrowed | the same, finding 5 and change 3 |
| K-218 | other | One attack becomes two incidents if a switch counts in one query and not another for 10 s, or the narrow rule is removed; two carpets can become one | journal/incidents.md |
| K-219 | other | A degraded sum's bound can be 400 times too wide. Untraced | journal/prompt-seals.md |
| K-220 | other | A full link sends 278 to 410 kB where 190 are reserved, and one epoch in six needs 4,000 more counters. Both untraced | journal/the-mix-on-full-links.md |
| K-221 | other | With 20,000 switches, answers are degraded because local thresholds dropped too much. Untraced | journal/twenty-thousand-switches.md |
| K-222 | other | `fleet apply` makes two collectors of one spelt in two ways, passes full-width digits on, and refuses 7.0 or 4,096 | journal/runs/new-user-trial-of-the-package.md |
| K-223 | test | `send-buffer` fails its own premise, so P42 is untested; 15 kinds of run, among them `mitigation` and all with five coordinators, gave no verdict on the new code | journal/runs/promises-on-the-new-paths.md |
| K-224 | test | The systemd units, with the renewal timer and its write to /etc/highwater, were never run | journal/rolling-changes.md |
