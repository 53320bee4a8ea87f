# Three testers on open epochs, routes and the upgrade

Three models that had written none of the code tested `db866813`, each for under an hour, on unchanged programs as separate processes. Each had four cores of a machine at a load of 30 to 197, so **nothing here judges the deadline.**
They found 20 bugs. Each showed at least twice, and not with its trigger left out.

| part | finds |
| --- | --- |
| the core | [R-5301](../bugs/R-5301-a-new-leader-gave-up-a-cut-off-switch.md), which lost reports, and [R-5302](../bugs/R-5302-a-restart-held-series-for-a-dead-switch.md), a late point of a series |
| alerts, routes and exports | eight wrong routes (A-5401, A-5403, A-5404, A-5409 to A-5413), lost incidents (A-5405), and four wrong answers from scripted routers (A-5402, A-5406 to A-5408) |
| the operator's tools | two regressions of the rolling upgrade ([O-5501](../bugs/O-5501-old-switches-never-moved-back.md), [O-5503](../bugs/O-5503-an-upgrade-lost-old-switches-backlogs.md)), a standby that was shut out (O-5502), absent points (O-5504), and a misread list (O-5505) |

## The record against the promises

One of them recorded every request and reply through kills, pauses, cuts, old and empty disks, with three and five voters, sites, a dead switch and one 25 s behind. It recounted over 10,000 answers and revisions, and over 100 points, from the traces.

| promises | verdict |
| --- | --- |
| saved, and recovery | held. Nothing acknowledged was lost |
| final | held |
| late reports, cuts and sites | **broken by R-5301.** In the other runs all 7,336 owed reports came |
| the deadline, and who is in a first answer | missed on full cores, so no verdict |
| accurate, and counted once | held |
| admission | degraded answers inside envelopes had only the reasons of W-2 and PF-18. **13 of 221 envelopes were below their traffic:** six while busy switches were retired, and seven that were not examined |
| budgets | held, by the switches' own peaks |
| windows, labels, top N, edits, notices, ranges | held |
| history | points were true, through edits too. **R-5302** broke their time |
| the API, alerts, tokens | held, but for one gap of 1.25 s in a stream and one alert after 14 s, on full cores |

Four cases that had never been run held: all disks full at once, a full `history/`, series through edits, and a kill in mid-batch. Ranges on sampled input have still not been run. The memory for reports never ran out, and one run with wrong clocks was partly void.

The others' records held too: 34 attacks had the right incidents through 24 faults with a slow Alertmanager, and 4,578 reads and 60 points were alike on all coordinators through a rolling upgrade and failing disks.

## Leads that were only read

- A switch that is killed just after its restart's first status may lose its claim on the reports that it inherited. A read error on such a report deletes it.
- Once a switch has been told of a rival, each new connection tells it again, and it deletes its saved reports each time.
- Lists' versions are not limited while epochs are held open.
- A cluster that is formed anew during an upgrade, for a restore, has the new wire version at once.
- Seen once: a window's revision waited 28 s, where a plain query's came at once.

## Three more, on the fixes

Three further models each had about 30 minutes to read the fixes and break them, at a load of 120 to 240. They found 13 bugs, all in or beside those fixes.

| fixes | finds | what held |
| --- | --- | --- |
| recovery, series, samples, the upgrade | L-5601, a fork of the log, and L-5602. Both came from the fix of L-3701 | An outage of 370 s lost no report of an old switch. 276 answers and revisions were right in a mixed fleet through faults |
| revocation, secrets, the wait for a silent switch | H-5701 to H-5703 | Webhooks outlasted an upgrade, new keys, a lost disk, a resize and restores. Silences of 264 and 400 s lost nothing, and points never changed |
| routes, envelopes | Q-5801 to Q-5808: five wrong routes, and three carpets that were dropped late or never | 60 keyed requests had the same replies through failovers. 209 distinct counts were right, and the proof for K-206 reads as sound |

Much was only read: the fixes of PF-3004, L-3704, Y-1, Y-3203, R-961, K-3017 and V-5201, the syncs against a loss of power, and two revisions at once. No tester has seen the fixes of A-5402, A-5406 to A-5408, I-4801, O-5502, O-5504, O-5505, R-5302 or the console, nor those of these 13 finds.

They also judged each test that those fixes had changed. The others are as strict, and these are **weaker**:

- Three of `OutagesTest` bound when a dead switch's epochs are settled, where they bounded their end. Only one has a new bound on the end.
- `JustClosedEpochTest` no longer asserts that a request does not wait under steady traffic, since it now does. Two of `RevokedClaimsTest` revoke a liar's certificate, where any served.
- `ReportFilesTest` allows the files four times the disk. `ReplaceVoterIT` no longer runs `--sign-listed`. `ConsoleAccessIT` first waits for the sign-out to be noticed.
- `QueryChoiceTest` asserts only the kind of the threshold that is chosen on idle samples.

Small faults that stay: a plaintext secret remains in `store/ledger.pb` after its encryption, and restoring a backup from before the upgrade's end saves secrets in the clear until it is ended again. About 3,300 keyed refusals fill an owner's idempotency keys.
By reading, an old switch gets no "send again" for an evicted epoch that lies beyond its masks.
