# Records of runs

These are records of benchmarks, fault tests and reviews, roughly oldest first within each group. A run that failed stays on the record.
[The results](../../docs/performance.md) have the current figures, and [the journal](../README.md) the decisions that followed from these.

## Benchmarks

- [Results before 0.2.0](results-before-0.2.0.md)
- [Intake and floods beside nfdump, pmacct and FastNetMon](intake-and-floods-beside-peers.md)
- [Twelve recorded storms with two coordinators killed](twelve-storms-with-two-killed.md), of which five passed
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [The main job after the earlier sort](after-the-earlier-sort.md)
- [The baseline](baseline.md), and [`74932ab` against it](against-the-baseline.md)
- [Against pmacct and packet sampling](against-packet-sampling.md)
- [The scenarios at full size](scenarios.md)
- [How cost grows with switches and queries](growth.md)
- [`kestrel`: 4,000 switches on separate machines](kestrel.md), with storms and faults
- [`kestrel` and `growth` with the merge in shards](kestrel-with-shards.md)
- [All results after the report path was rewritten](results-after-the-rewrite.md)
- [Distinct counts at full size](distinct-counts-at-full-size.md), on full links and under the spread attacks
- [What the first fixes cost](cost-of-the-first-fixes.md) on `wide`, where two runs of three fell behind
- [What the second fixes cost](cost-of-the-second-fixes.md) on `wide`, where no run fell behind, and admitting the mix took over six times as long
- [What the third fixes cost](cost-of-the-third-fixes.md) on `wide`, also with a switch absent, when reports go to disk
- [What the last fixes cost](cost-of-the-last-fixes.md) on `wide`
- [Results before the report path and the packet path were redesigned](results-before-the-redesigns.md)
- [The redesigned report path and packet path, at full size](the-redesigned-paths.md)
- [Storms, failures and three sites on many machines](storms-on-many-machines.md)
- [Every target, as measured](toward-the-targets.md)
- [Storms before and after the cheaper merge](the-cheaper-merge.md)
- [Awkward exporters, on the final inputs](awkward-exporters.md)
- [What the fixes cost in a storm](cost-of-the-fixes.md)
- [Floods at one switch](floods-at-one-switch.md)

## Fault tests, and checks of the promises

- [The five promises, on 0.2.0](promises-on-0.2.0.md)
- [The five promises, with moved switches and hiccups](promises-with-moved-switches-and-hiccups.md)
- [The scripts of earlier bugs, run again](earlier-bugs-run-again.md)
- [The five promises, with early counts and a drained site](promises-on-the-new-report-path.md)
- [Standby collectors and full windows, on real processes](standby-collectors-and-full-windows.md)
- [The first campaign](first-fault-campaign.md)
- [Sweeps for lost and late reports](no-report-given-up.md)
- [Faults on separate machines](faults-on-separate-machines.md)
- [The promises, checked before the report path was rewritten](fault-check-before-the-rewrite.md)
- [The promises, checked after the report path was rewritten](fault-check-after-the-rewrite.md)
- [Bad disks and changes of members, under load](log-under-load.md)
- [The promises, checked after the merge was sharded](fault-check-of-the-sharded-merge.md)
- [The promises, checked after the first fixes](promises-after-the-first-fixes.md)
- [The promises, checked after the second fixes](promises-after-the-second-fixes.md)
- [The promises, checked after the third fixes](promises-after-the-third-fixes.md)
- [The promises, checked by a tester](promises-checked-by-a-tester.md)
- [The promises, checked after the testers' fixes](promises-after-the-testers-fixes.md), where two broke
- [The promises, checked on new seeds](promises-on-new-seeds.md), with a flood over 2,000 switches
- [The promises, checked at the end](promises-at-the-end.md), with a verdict on each
- [The promises, checked on the final code](promises-on-the-final-code.md), on shared cores
- [The promises, checked once more](promises-once-more.md), with a dead voter's fast clock
- [The promises, checked after the last fixes](promises-after-the-last-fixes.md), with no new bug
- [Seeds of the simulation beyond those of the tests](further-seeds.md), where full links still cost contributors
- [An hour's soak](soak.md)
- [Two clusters of the fault campaign, with fixed seats](campaign-with-fixed-seats.md)
- [The first chaos runs with fixed seats](chaos-with-fixed-seats.md)
- [Trying for a wrong answer from live input](trying-for-a-wrong-answer.md)
- [An hour of trying to lose data](trying-to-lose-data.md)
- [Storms, cold fleets and narrow links](storms-and-cold-fleets.md)
- [Fault tests of the report path, with lazy spare copies](fault-tests-of-the-report-path.md)
- [The promises, after the redesigns of the two paths](promises-after-the-redesigns.md)
- [The promises on the new paths](promises-on-the-new-paths.md), before and after the last changes
- [Fault runs after the switches became witnesses](campaign-with-receipts.md)
- [Inputs on real processes, after the last fixes](inputs-after-the-last-fixes.md)
- [Two untraced results of the inputs, and new surveys](inputs-traced-and-surveyed.md)
- [Choices, ranks, totals and the overview, from outside](choices-ranks-and-sites.md)
- [The inputs after the stated facts](inputs-after-the-stated-facts.md)
- [Recovery, signed revocations and the upgrade from `2fe60105`](test-recovery-and-upgrade.md)
- [Testing the console, confirmed routes and sign-on](testing-the-console-and-routes.md)
- [Testing the queued alerts and the rules for routes](testing-the-queued-alerts.md)
- [Testing the roster, the live views and departed labels](testing-the-roster-and-departed-labels.md)
- [The spool under faults](the-spool-under-faults.md)
- [The main job and the build, after the known losses were ended](after-the-known-losses.md)
- [The main job after the short merge](after-the-short-merge.md)
- [Testing the gate, floods and the start's price](testing-the-gate-and-floods.md)
- [Sites, long round trips and slow switches](sites-and-slow-switches.md)
- [Submissions and their envelopes](submissions-and-their-envelopes.md)
- [Testing series](testing-series.md)
- [Testing the short merge, kept merges and lazy safeguards](testing-the-short-merge.md)

## Trials as a user

- [Installing 0.2.0, and upgrading to it](installing-and-upgrading-0.2.0.md)
- [The operators' features, tried and timed from outside](timing-the-operators-features.md)
- [Trying to break `query apply`, parallel series and slow submissions](breaking-apply.md)
- [The waits of routes, on real processes](route-waits-on-real-processes.md)
- [Testing prompt seals, standbys and the intake](testing-prompt-seals-and-intake.md)
- [Rules for routes with windows, checked from outside](route-rules-with-windows.md)
- [Ranges of prefixes and floors, checked from outside](ranges-and-floors-from-outside.md)
- [Looking at a sampled network, as a new user](looking-at-a-sampled-network.md)
- [Testing XDP, and the gate behind a real capture](testing-xdp.md)
- [Testing the fix for a dead voter's clock](testing-the-fix-for-a-dead-voters-clock.md), which has two gaps and a small regression
- [Testing the log, the state and the path of reports](testing-the-core.md), where four things broke
- [Testing the clients and connectors](testing-clients-and-connectors.md)
- [A last test of the log, the merges and the answers](last-test-of-the-core.md), where one thing broke
- [A last test of the clients and connectors](last-test-of-the-clients.md), where seven things broke
- [Testing the clients and connectors once more](testing-clients-once-more.md), where six things broke
- [A last test of the operator's tools](last-test-of-the-operators-tools.md), where three things broke
- [Testing the operator's tools once more](testing-the-operators-tools-once-more.md), where two things broke
- [Testing the fixes for old logs, revocations, fast clocks and sampling](testing-the-fixes-for-old-logs.md), where two things broke
- [Testing the operator's tools](testing-the-operators-tools.md)
- [Testing the fixes for text and certificates](testing-the-fixes-for-text-and-certificates.md)
- [Testing the fixes for edges and tags](testing-the-fixes-for-edges-and-tags.md), where two things broke
- [Testing the second fixes for tags and late keys](testing-the-second-fixes-for-tags-and-late-keys.md), where truncated frames broke
- [Testing the last fix for tags](testing-the-last-fix-for-tags.md), where some truncated jumbo frames broke
- [Testing the fixes for live input](testing-the-fixes-for-live-input.md), where four things broke
- [Testing the fixes for bundles and probes](testing-the-fixes-for-bundles-and-probes.md), where sFlow from two cards counted twice
- [Testing the last fixes for input](testing-the-last-fixes-for-input.md), where a stated sampling rate was ignored, and three fixes had holes
- [Testing the last corrections of input](testing-the-last-corrections-of-input.md), where counters hid a late batch, and segmented UDP was counted too low
- [Testing the fixes for forced starts and restores](testing-the-fixes-for-forced-starts.md), where the carrying of revoked tokens broke
- [Testing the fixes for replaced addresses](testing-the-fixes-for-replaced-addresses.md), where a move back and three cases of revoked tokens broke
- [Testing the last fixes for recovery](testing-the-last-fixes-for-recovery.md), where a stray disk stopped a cluster of unknown identity
- [Testing the last fixes for alerts and merges](testing-the-last-fixes-for-alerts-and-merges.md), where two fixes had caused a bug, and one had a hole
- [Testing the last corrections](testing-the-last-corrections.md), where a degraded answer ended an alert, and the fix for a second restore had two holes
- [Testing the final code](testing-the-final-code.md), where the fixes for a stray disk and for alerts in doubt each had a hole
- [Testing the fixes for starts and late alerts](testing-the-fixes-for-starts-and-late-alerts.md), where a late revision raised an ended flood again
- [Testing the fix for unfinished additions](testing-the-fix-for-unfinished-additions.md), where the fix held, a test had a race, and a leader hung for another reason
- [Extreme requests](fuzz.md)
- [Trying it as a new user](new-user-trials.md)
- [Testing restored machines, and proxies between coordinators](testing-restored-machines-and-proxies.md)
- [Testing the fixes for restores, alerts and hash secrets](testing-the-fixes-for-restores-and-alerts.md)
- [Testing the fixes for NetFlow's clocks, and for views](testing-the-fixes-for-clocks-and-views.md)
- [Testing the fixes for parted logs and moved members](testing-the-fixes-for-parted-logs.md)
- [Testing the fix for a move back](testing-the-fix-for-a-move-back.md)
- [The last limits of live input that lacked a proof](last-limits-of-live-input.md)
- [The README, the tutorial and the Debian package, tried as a new user](new-user-trial-of-the-package.md)
- [Testing slower routers and reroutes](testing-slower-routers-and-reroutes.md)
- [Testing upgrades and old disks](testing-upgrades-and-old-disks.md)
- [Testing missed edits, arriving lists and revision 0](testing-missed-edits-and-lists.md)

## Reviews of code and proofs

- [A second reading of the tests that were restated](second-reading-of-restated-tests.md) for the new recovery and live input, and of the test lanes
- [The accuracy proof](proof-reviews.md)
- [Histories, revocations and crash records](review-of-histories.md)
- [What is saved](search-of-what-is-saved.md)
- [The structure of the code](structure-reviews.md)
- [The fixes of shedding, admission and alerts](review-of-limits-and-alerts.md)
- [Pipes, clocks and plans](review-of-pipes.md)
- [Pending queries and lists](review-of-pending-changes.md)
- [Envelopes, and limits on sizes](review-of-envelopes-and-limits.md)
- [The second fixes to live input](review-of-live-input.md)
- [What was said to have no fix in live input](review-of-what-has-no-fix.md)
- [Local captures and probes, and a filling disk](review-of-local-captures.md)
- [The fixes that the third check made](review-of-the-checks-fixes.md)
- [A shortage of processors](review-of-shortages.md)
- [The second readers' own fixes, by a third reader](review-of-the-third-fixes.md)
- [Routers' exports](review-of-exports.md)
- [Changes, backups and limits on saved state](review-of-changes-and-limits.md)
- [The merge, and the last resort](review-of-the-merge.md)
- [Recovery of the log](review-of-recovery.md)
- [The second readers' own fixes to restores, exports, leases and histories](review-of-the-second-fixes.md)
- [The last fixes, and what the journal admits](review-of-the-last-fixes.md)
- [Floods, the uplink's budget, and three fixes of admission and alerts](review-of-floods-and-the-uplink.md)
- [The fixes for late reports](review-of-late-reports.md)
- [Reports on disk, and before a coordinator has caught up](review-of-saved-reports.md)
- [The fixes that those reviews made](review-of-the-fixes-that-reviews-made.md)
- [The fixes for overloads and full links](review-of-overloads.md)
- [A search of the switch](search-of-the-switch.md)
- [A second reading of three fixes at the switch, and of what admission refuses](review-of-the-switch-and-refusals.md)
- [A search of the merge, and of alerts](search-of-the-merge.md)
- [A review of anchors, snapshots and two clocks](review-of-anchors-and-clocks.md)
- [A review of forced starts, and of changes under faults](review-of-forced-starts.md)
- [A second reading of the fixes for merges, alerts and lists' replies](review-of-merges-and-lists.md)
- [A review of the anchor at an upgrade](review-of-the-upgrades-anchor.md)
- [A second reading of the refit of admission](second-reading-admission.md)
- [Second reading: the switches' links](second-reading-links.md)
- [Second reading of the merge ahead](second-reading-merge.md)
- [A second reading of the packet path's front end](second-reading-packet-path.md)
- [A second reading of the new path for pairs](second-reading-pairs.md)
- [A second reading of batches, roles and streams](second-reading-roles.md)
- [A second reading of late exports and the checks of probes](second-reading-routers.md)
- [A second reading of the token buckets](second-reading-sums.md)
- [The documents of `0f1b7579`, against the promises](review-of-the-documents.md)
- [Trying to break the evidence for wide routes](breaking-wide-routes.md)
- [Testing the fixes for empty rates, boots and carpets](testing-the-fixes-for-rates-and-carpets.md)

## Tests that were restated or deleted

- [Tests that were changed after they failed](test-changes.md), and what a second reader made of each change
- [Tests that changed with the refit of admission](test-changes-admission.md)
- [Tests that changed with the switch's own capture](test-changes-captures.md)
- [Tests that changed with the chaos faults for fixed seats](test-changes-chaos.md)
- [Tests of flow exports that were restated or deleted](test-changes-flow-exports.md)
- [Tests restated with the switches' links](test-changes-links.md)
- [Tests that changed with the merge](test-changes-merge.md)
- [Tests restated for new clusters](test-changes-new-clusters.md)
- [Tests that the vector loops and the threads changed](test-changes-packet-path.md)
- [Tests restated with the new path for pairs](test-changes-pairs.md)
- [Tests that changed with query edits](test-changes-query-edits.md)
- [Tests restated with restores, placement and batches](test-changes-roles.md)
- [Tests that changed with late exports and the checks of probes](test-changes-routers.md)
- [Tests that changed with the rules for routes](test-changes-routes.md)
- [Tests of `consensus` that changed with fixed seats](test-changes-seats.md)
- [Tests that changed with the checks of sFlow](test-changes-sflow.md)
- [Tests that changed with the token buckets](test-changes-sums.md)
- [Tests that changed with the rules for time and for full disks](test-changes-time-and-disks.md)
- [Tests that changed when look-ups moved to helper threads](test-changes-counting.md)
- [Tests restated for early notices](test-changes-early-notices.md)
- [Tests that changed with the fixes after `0f1b7579`](test-changes-bug-fixes.md)
- [Tests that changed with incidents](test-changes-incidents.md)
- [Tests restated for thresholds by label, routing fields and negation](test-changes-labels.md)
- [Tests that changed with the shorter first tier](test-changes-first-tier.md)
- [Changes to tests, for steadiness and time](test-changes-steadiness.md)
- [Recovery's newer tests, without their fixes](recovery-tests-without-their-fixes.md)
- [What the check of the send buffer counts](test-changes-send-buffer.md)
- [Rates, counters and restarts, tested by a second model](rates-and-restarts-retested.md)
- [Input's replaced tests, read by a second model](test-changes-stated-facts.md)

## Release 0.2.0, from outside

- [4,000 real switches](real-fleet-of-0.2.0.md)
- [Where 4,000 real switches' answers wait](real-fleet-traced.md)
- [4,000 real switches on one schedule](real-fleet-on-one-schedule.md)
- [The promises under faults](testing-0.2.0-promises-under-faults.md)
- [The clients and connectors](testing-0.2.0-clients-and-connectors.md)
- [The operator's tools](testing-0.2.0-operators-tools.md)
- [A second test of the fixes to plans, lists and backups](second-test-of-saved-data.md)
- [Owed reports and the handover, tested by a second model](testing-owed-reports-and-the-handover.md)
- [Recorded kestrel with a dead switch and a lagging one](an-unhealthy-kestrel.md)
- [Three testers on open epochs, routes and the upgrade](testing-open-epochs-routes-and-the-upgrade.md)
- [Storms and a backlog at full size, after the fixes to envelopes and backlogs](storms-and-a-backlog-after-the-envelopes-fixes.md)
