# Bugs

Each file says how a bug showed, and gives its cause, its fix, its test and what the fix cost. [The known issues](../../README.md#known-issues) list those that are still open.

## Access and certificates

- [K-3022](K-3022-many-revocations-stalled-a-restore.md). A restore with very many revocations stalled the cluster
- [K-3026](K-3026-an-endless-body-after-a-401.md). An endless body after a 401 (not reproduced)
- [K-3023](K-3023-switches-trusted-a-replaced-machine.md). Switches went on trusting a replaced machine's certificate
- [K-3025](K-3025-secrets-were-saved-as-given.md). Destinations' secrets were unencrypted on the coordinators' disks
- [K-3005](K-3005-a-forced-start-revived-certificates.md). A forced start, or a restore through the API, revived revoked certificates
- [U-3009](U-3009-rotation-left-the-stolen-key.md). `cert rotate` left the stolen key in the folder that gets deployed
- [K-3024](K-3024-a-revoked-token-read-behind-a-cut.md). A revoked token read at a coordinator that was cut off
- [O-3604](O-3604-drain-with-nowhere-to-go.md). `members drain` succeeded with nowhere for the switches to go
- [O-3606](O-3606-revocations-slowed-a-collectors-start.md). Revocations made a collector's start take minutes
- [X-4005](X-4005-login-ignored-slow-down.md). `login` failed when a provider said `slow_down` with status 429
- [X-4009](X-4009-the-device-flow-had-no-pkce.md). The device flow sent no PKCE challenge
- [X-4008](X-4008-an-alert-missed-the-first-refusals.md). `HighwaterSwitchRefused` missed each reason's first burst

## Saved data, lists and series

- [PF-3001](PF-3001-a-plan-made-in-two-ways.md). A window by labels' limits lacked a label that was far above its limit
- [PF-3002](PF-3002-a-late-request-cancelled-the-new-overview.md). A repeated `DELETE /v1/overview` cancelled queries that were made later
- [PF-3003](PF-3003-a-retry-got-another-reply.md). A retry of a saved change got another reply
- [Y-3201](Y-3201-a-distinct-counts-peak-was-its-lowest.md). A distinct count's peak was its lowest value while its window filled
- [K-3019](K-3019-an-odd-message-ended-a-coordinator.md). One odd message from a peer ended a coordinator
- [H-3801](H-3801-one-csv-file-ended-a-coordinator.md). One CSV file ended each coordinator that got it
- [H-3804](H-3804-long-headings-blocked-all-imports.md). A file of 2 MB blocked everybody's imports
- [H-3805](H-3805-an-odd-separator-got-500.md). A file that named `#` or a quote as its separator got 500
- [H-3802](H-3802-queries-by-customer-stalled-admission.md). Queries by customer on a full list stalled admission for everybody
- [H-3803](H-3803-labels-that-looked-alike-stalled-admission.md). One operator's list kept all others from submitting
- [U-3004](U-3004-a-column-of-masks-gave-single-hosts.md). A list with a column of masks was saved as single hosts
- [U-3005](U-3005-the-second-column-became-the-label.md). The second column became the label, even beside one headed `Customer`
- [U-3012](U-3012-a-limit-of-5g-was-read-as-bytes.md). A limit of `5G` was silently read as bytes
- [O-4701](O-4701-a-later-column-took-the-labels.md). A later column headed `Name` silently took over a list's labels
- [O-4702](O-4702-ranges-were-saved-as-single-hosts.md). Ranges of addresses were still saved as single hosts
- [O-4703](O-4703-account-was-taken-for-count.md). `5G` under `Account limit` was still read as bytes
- [O-3601](O-3601-restore-history-dropped-steps.md). `restore-history` succeeded, and dropped much of the history
- [O-3602](O-3602-a-backup-destroyed-the-only-history.md). A backup after a restore destroyed the only copy of the series
- [O-3603](O-3603-restore-history-ignored-a-newer-file.md). `restore-history` silently ignored a newer file
- [Y-3203](Y-3203-one-large-step-stopped-every-series.md). One large step stopped every series, silently
- [Y-3204](Y-3204-series-outgrew-their-budget.md). Series outgrew `history_megabytes`
- [Y-3202](Y-3202-edits-cost-a-step-its-keys.md). Edits, even renames, cost a step its keys and its promised accuracy
- [L-3701](L-3701-a-fast-clock-unseated-the-others.md). One fast clock unseats all the healthy voters (open: its fix was taken back)
- [L-5601](L-5601-two-machines-outvoted-the-third.md). Two machines that were put back outvoted the third (a narrower race is open)
- [L-5602](L-5602-going-back-counted-as-a-reboot.md). Going back to 0.2.0 counted as a reboot
- [PF-3004](PF-3004-an-old-disk-kept-a-cluster-down.md). One old disk kept a rebooted cluster down
- [L-3704](L-3704-no-catching-up-on-short-disks.md). When all disks were short, a restarted follower never caught up
- [K-204](K-204-wrong-voters-cost-live-input.md). While most voters' clocks are wrong, live input loses its epochs
- [K-3035](K-3035-half-of-the-switches-after-a-power-cut.md). Answers waited after all coordinators restarted beside a cut
- [K-3021](K-3021-an-error-from-ratis-in-a-hand-over.md). A leader logged an error from Ratis while it handed over the lead
- [L-3703](L-3703-a-bad-bit-stopped-every-series.md). One bad bit in the leader's store stopped every series

## Incidents, alerts and windows by label, found at `eb42b7bc` or in their fixes

- [C-4201](C-4201-a-new-leader-records-an-attack-twice.md). A change of leader records one attack as two incidents
- [C-4202](C-4202-a-narrowed-attack-cannot-be-printed.md). An attack that narrows has a report that cannot be printed
- [C-4203](C-4203-a-peaks-upper-bound-is-too-low.md). An incident's peak has an upper bound far below the attack
- [C-4204](C-4204-ended-attacks-are-recorded-again.md). After an outage of two minutes, attacks that had ended are recorded again
- [C-4205](C-4205-an-ended-flood-hides-a-carpet.md). A flood that has ended hides a later attack on its prefix from the incidents
- [C-4206](C-4206-an-attack-early-in-an-outage-is-not-recorded.md). An attack early in a long outage is in no incident and no scrape
- [C-4207](C-4207-an-attack-in-an-outage-loses-its-start.md). An attack that begins while the majority is away loses its start and its peak
- [C-5001](C-5001-apply-ran-out-of-rules.md). An `apply` that fits the quota of rules was refused halfway
- [C-5002](C-5002-apply-announced-a-route-of-neither-file.md). `apply` blackholed a host that neither the old files nor the new would
- [C-5003](C-5003-a-restore-moved-a-filters-edit.md). After a restore, a bill named a filter that it had not counted
- [C-5004](C-5004-a-former-webhook-heard-a-false-end.md). A webhook was told that a flood which went on was resolved
- [C-5005](C-5005-a-window-restarted-in-an-upgrade.md). In a rolling upgrade, a window by label kept restarting
- [C-5006](C-5006-a-slow-alertmanager-delayed-incidents.md). One slow Alertmanager delayed everybody's incidents
- [PF-4103](PF-4103-an-edit-restarts-another-window.md). An edit of one query restarts the window of another
- [PF-4104](PF-4104-a-window-is-counted-at-a-former-limit.md). A window is admitted at the present limits, and counted at a former one (partly open)
- [PF-4105](PF-4105-a-grown-list-reserves-no-memory.md). After a list gains customers, a scan elsewhere empties the query by customer

## The log and its recovery

- [L-1](L-1-forced-start-reuses-ids.md). After a forced start, a standing query was `ok` with no keys, and ids were given out twice
- [L-2](L-2-revoked-coordinator-takes-over.md). A revoked coordinator took over the cluster at the next restart
- [L-3](L-3-forced-start-undone.md). A coordinator that missed a forced start undid it
- [L-4](L-4-stale-crash-record.md). A stale crash record lost acknowledged entries
- [L-5](L-5-epochs-published-again.md). A forced start or a restored snapshot published epochs again, with other content
- [L-6](L-6-log-ends-before-snapshot.md). A coordinator whose log ended before its snapshot restarted for ever
- [L-7](L-7-changing-voters-stops-answers.md). Adding or removing a voter while one is down stopped all answers
- [L-8](L-8-passing-error-stops-the-store.md). One passing I/O error stopped the store for good
- [L-9](L-9-no-room-for-a-snapshot.md). A coordinator whose store was at its default limit could not catch up by snapshot
- [L-10](L-10-non-voter-stops-elections.md). A non-voter with the newest log stopped every election
- [L-11](L-11-snapshot-sent-for-ever.md). A snapshot that was slow to copy, or damaged on the leader, was sent again for ever
- [L-12](L-12-restore-revives-a-revoked-token.md). A restored backup made a revoked administrator's token valid again
- [L-13](L-13-wrong-clock-sets-time-ahead.md). One wrong clock at a restart of all coordinators set the state's time ahead for good
- [L-14](L-14-no-leader-on-slow-disks.md). No leader was elected on disks that took 250 ms to sync
- [L-15](L-15-crash-in-a-forced-start.md). A crash during a forced start left the only disk without a log
- [L-16](L-16-no-query-after-a-forced-start.md). A coordinator that was forced to start admitted no query
- [L-17](L-17-passing-error-deletes-the-open-segment.md). A passing error in reading the open segment deleted its entries
- [L-18](L-18-forced-start-on-a-fast-clock.md). A forced start on a fast clock closed epochs that were still to come
- [L-19](L-19-slow-clock-in-a-bare-majority.md). A slow clock in a bare majority gave a query a first epoch that had begun
- [L-20](L-20-honest-voters-wait-for-each-other.md). Three honest voters waited for each other for good
- [L-21](L-21-former-lists-pile-up.md). Former versions of prefix lists piled up until the first query
- [L-22](L-22-open-stream-crosses-lost-epochs.md). An open stream went on across the epochs that a forced start had lost
- [L-23](L-23-stale-reliance-loses-the-only-log.md). The only holder of saved entries gave up its log, after a certificate was replaced
- [L-24](L-24-machine-put-back-with-its-memory.md). A machine that is put back with its memory can lose saved entries
- [L-25](L-25-removed-voters-revive-an-old-log.md). Removed voters and a very old disk revive an old log
- [L-26](L-26-proxy-forges-a-crash-record.md). A proxy between coordinators can forge a crash record
- [L-27](L-27-sole-voters-old-disk.md). A disk from when a coordinator was the only voter splits the cluster
- [L-28](L-28-restart-after-a-move.md). After a coordinator's address has changed, the next one to restart waits for ever
- [L-29](L-29-crash-record-not-kept.md). A machine that was put back does not keep the crash record that admitted it
- [L-30](L-30-non-voter-loses-the-log.md). A non-voter that is down while another member is added is never sent the log again
- [L-31](L-31-put-back-machine-is-not-heard.md). A coordinator that is put back with its memory is not listened to
- [L-32](L-32-replaced-machine-still-votes.md). A replaced machine that comes back still votes
- [L-34](L-34-first-snapshot-reuses-ids.md). Restoring a young cluster's snapshot gave out its ids again
- [L-35](L-35-snapshot-revives-a-revoked-token.md). Restoring a snapshot made a revoked token valid again
- [L-36](L-36-restore-on-a-newer-coordinator.md). A coordinator that was newer than the snapshot which it restored never became ready
- [L-37](L-37-restore-takes-an-unchecked-copy.md). `coordinator restore` took a directory that it could not check
- [L-38](L-38-slow-forced-start.md). A slow forced start was taken for a wrong clock, and lost the epochs after it
- [L-39](L-39-replayed-log-changes-its-outcome.md). An earlier build's log had another outcome when it was replayed
- [L-40](L-40-new-history-at-a-replaced-address.md). Nobody joins a history that begins at a replaced address
- [L-41](L-41-move-back-is-refused.md). A voter that missed a move back kept the mover out
- [L-42](L-42-pending-query-at-a-forced-start.md). A query that was pending at a forced start lost its first epoch, or stopped all expiry
- [L-43](L-43-second-restore-after-an-upgrade.md). After the restore of a snapshot of `71beb445`, the restore of a later one split the cluster
- [L-44](L-44-stream-read-across-a-reload.md). A stream could skip events while its coordinator loaded an older snapshot
- [L-45](L-45-removed-voter-cannot-be-added-again.md). A member whose removal spanned an election could not be added again
- [L-46](L-46-dead-voters-clock-still-counts.md). A dead voter's fast clock helps another to publish epochs that are still to come
- [L-47](L-47-failed-transfer-of-the-lead.md). A leader can refuse every write after a failed transfer of the lead
- [L-48](L-48-no-leader-amid-a-change-of-voters.md). An election amid a change of voters can stall for good
- [L-49](L-49-third-voter-added-unseen.md). A third voter can be added without an old voter's knowing, and one lost disk then loses data

## Input

- [I-1](I-1-pipe-backlog-read-as-idle.md). A pipe's backlog was taken for an idle link
- [I-2](I-2-paused-listener.md). A paused listener finalized epochs whose datagrams the kernel had dropped
- [I-3](I-3-stalled-writer-read-as-idle.md). A stalled writer, and drops that the switch caused, read as no traffic
- [I-4](I-4-sampling-rate-changes.md). Records were scaled by a sampling rate that no longer held
- [I-5](I-5-silent-line-card.md). A line card that stopped exporting was taken to be idle after a minute
- [I-6](I-6-biflows-and-egress.md). Biflows lost a direction, and flows from ingress and egress counted twice
- [I-7](I-7-exporter-stalls.md). An exporter that stalled gave short `ok` answers
- [I-8](I-8-router-clock-behind.md). A router's slow clock hid the start of an attack
- [I-9](I-9-unreadable-frames-in-a-pipe.md). A pipe's switch counted frames that it could not read, and still contributed
- [I-10](I-10-active-timeout.md). The active timeout was forgotten, or learnt from evidence that showed none
- [I-11](I-11-repeated-flow-start.md). With `repeats_flow_start`, the end of a long flow read as a rise
- [I-12](I-12-unseen-lost-datagrams.md). Two kinds of lost IPFIX datagrams went unseen
- [I-13](I-13-guessed-sampling-rates.md). A sampling rate was guessed in two ways
- [I-14](I-14-empty-fields-hold-the-listener.md). One router could stop every router that shared its port
- [I-15](I-15-stale-stated-timeout.md). A long timeout that was once stated kept the switch out for ever
- [I-16](I-16-stragglers-at-a-close.md). A pipe dropped packets that were slightly out of order across a close
- [I-17](I-17-softflowd-on-a-quiet-link.md). softflowd keeps its switch `missing` on a quiet link
- [I-18](I-18-losses-inside-an-exporter.md). An exporter can lose packets before it counts them
- [I-19](I-19-samples-have-no-time.md). Packet samples are counted when they arrive
- [I-20](I-20-drops-before-a-capture.md). pcap does not record what was dropped before the capture
- [I-21](I-21-losses-unseen-at-further-samplers.md). Losses went unseen once an sFlow agent had 1,024 samplers
- [I-22](I-22-traffic-that-comes-and-goes.md). sFlow traffic that comes and goes keeps a healthy switch `missing`
- [I-23](I-23-variable-length-stops-a-trace.md). Another element of variable length could stop a trace
- [I-24](I-24-flags-of-flow-records.md). Filters on TCP flags gave wrong answers on flow records
- [I-25](I-25-capture-restarts-in-a-pipe.md). A capture that restarted into the same pipe was taken for an idle link
- [I-26](I-26-icmp-under-a-port.md). ICMP in IPFIX and NetFlow v9 was counted under a port
- [I-27](I-27-frames-cut-before-their-ports.md). A frame that was cut before its ports was counted with ports of 0
- [I-28](I-28-sflow-from-egress.md). sFlow samples from egress were counted a second time
- [I-29](I-29-exports-in-a-live-pipe.md). IPFIX in a live pipe was taken at face value
- [I-30](I-30-netflow-v9-placed-early.md). NetFlow v9's flows were placed up to a second early
- [I-31](I-31-bundles-at-the-edge.md). With `edge_interfaces`, sFlow from a bundle's members was left out
- [I-32](I-32-another-monitors-rate.md). An unsampled monitor's flows took another monitor's sampling rate
- [I-33](I-33-flows-in-whole-seconds.md). Flows with times in whole seconds were counted in the wrong epoch
- [I-34](I-34-netflow-v5-has-no-ipv6.md). Answers from NetFlow v5 lack all IPv6
- [I-35](I-35-softflowd-counts-padding.md). softflowd's bytes include padding and MPLS labels
- [I-36](I-36-receive-offload-merges-packets.md). Receive offload merged packets before a probe counted them
- [I-37](I-37-unknown-interface-taken-for-transit.md). Flows from an unknown interface were left out as transit
- [I-38](I-38-flows-only-from-egress.md). With `edge_interfaces`, flows that were exported only on egress were left out
- [I-39](I-39-captures-on-the-any-device.md). Captures on Linux's `any` device lost traffic
- [I-40](I-40-pcapng-without-directions.md). dumpcap's outgoing packets count as having entered
- [I-3301](I-3301-another-domains-rate.md). One domain's sampling rate was applied to another
- [I-3302](I-3302-a-rate-ignored-its-scope.md). A sampling rate ignored its scope
- [I-3303](I-3303-refuted-rate-after-a-restart.md). A refuted `sampling_rate` was believed after a restart
- [I-3304](I-3304-deltas-of-zero.md). A record with deltas of 0 was dropped, whatever else it counted
- [I-3305](I-3305-replies-lost-their-times.md). A biflow's replies lost their own times
- [I-3306](I-3306-replies-by-an-unlisted-port.md). Replies that entered by an unlisted port vanished
- [I-3307](I-3307-wrapped-count-of-jumbos.md). A wrapped count of jumbo packets was believed
- [I-3308](I-3308-a-piped-captures-clock.md). A piped capture's clock was hardly checked
- [I-3309](I-3309-a-false-ip-length.md). One false IP length removed an sFlow router
- [I-3310](I-3310-busy-router-both-ways.md). A busy router that metered both ways dropped out
- [I-3311](I-3311-start-and-duration.md). A start with a duration was not read
- [I-3312](I-3312-source-check-stopped-at-256.md). `source check` stopped at 256 routers in silence
- [I-3313](I-3313-an-impossible-record-counted.md). A record that was known to be impossible still counted
- [I-4601](I-4601-a-rate-of-one-was-anyones.md). A rate of 1 was believed of records that it might not cover
- [I-4602](I-4602-numbers-that-leapt-ahead.md). A template outlived a restart whose numbers leapt far ahead
- [I-4603](I-4603-a-domains-rate-for-a-named-sampler.md). A domain's rate stood in for a sampler whose table was announced
- [I-4604](I-4604-old-totals-passed-for-new.md). Idle flows' last records degraded or removed a healthy router
- [I-4605](I-4605-an-empty-duration-of-replies.md). Replies with empty times and an empty duration removed their router
- [I-4606](I-4606-upgrade-steps-for-rates.md). Routers went `missing` with no upgrade step
- [I-4607](I-4607-a-port-without-a-sampler.md). A port whose options gave no rate had its domain's
- [I-4608](I-4608-a-later-boot-kept-its-templates.md). A template outlived a restart that only the boot time showed
- [I-4609](I-4609-a-removed-rate-never-lapses.md). A port's rate that was removed keeps its router `missing`
- [I-4801](I-4801-a-piped-captures-clock-may-lag.md). A piped capture whose clock was slightly behind counted in `ok` answers
- [I-4610](I-4610-options-every-ten-minutes.md). No fact lets a router count whose options come every ten minutes
- [I-5102](I-5102-an-empty-rate-under-other-scopes.md). A rate of 0 was ignored unless its scope was strictly narrower
- [I-5103](I-5103-cards-end-each-others-templates.md). Two line cards' boots ended each other's templates for ever
- [I-5106](I-5106-an-empty-rate-without-traffic.md). A rate of 0 that no traffic has keeps its router `missing`
- [I-5107](I-5107-a-clocks-step-beside-a-loss.md). A clock's step beside a lost datagram ended a router's templates
- [A-5402](A-5402-a-records-own-empty-rate.md). A record's own rate of 0 was replaced by its domain's
- [A-5406](A-5406-another-streams-word-on-a-port.md). A port's rate was ignored if another stream stated it
- [A-5407](A-5407-empty-rates-that-were-set-aside.md). Two more kinds of empty rate were ignored
- [A-5408](A-5408-another-cards-boot-hid-a-restart.md). Another card's boot hid a restart
- [K-3014](K-3014-wrong-answers-put-down-to-the-sender.md). Wrong answers that were put down to the sender
- [K-3036](K-3036-a-collector-that-became-a-standby.md). Two routers were only in a revision when a collector became a standby
- [K-212](K-212-losses-with-a-small-socket-buffer.md). The listener lost more datagrams than its predecessor with a socket buffer of 4 MB
- [X-4006](X-4006-a-template-outlived-a-restart.md). A template outlived its router's restart
- [G-222](G-222-unreadable-records-from-the-core.md). Records without addresses from a core port made a router missing
- [K-3012](K-3012-a-quick-seal-missed-late-news.md). A capture's quick seal missed late drops and late frames
- [K-3020](K-3020-xdp-before-the-state-check.md). A switch attached its XDP program before it checked its state directory

## The switch

- [S-1](S-1-clock-step-seals-empty-epochs.md). A step of the switch's clock sealed short and empty epochs as whole
- [S-2](S-2-filters-that-stop-every-switch.md). Forty-eight trivial queries stopped every switch
- [S-4](S-4-cancelled-queries-run-for-ever.md). A switch that was away ran cancelled queries for ever
- [S-6](S-6-switch-stays-out-after-clock-is-right.md). A switch stayed out after its clock had been put right
- [S-7](S-7-burst-before-the-close.md). A burst of pairs just before the close was not shed
- [S-8](S-8-ipv6-hosts-searched-one-by-one.md). A filter with many hosts of one IPv6 network cost 8 µs a packet
- [S-9](S-9-huge-threshold-is-degraded.md). A sum with a threshold above 2^61 was admitted, and always degraded
- [S-10](S-10-filters-that-cross.md). Filters that cross each other cost far more than admission allows
- [S-11](S-11-steadily-wrong-clock.md). A live switch with a steadily wrong clock put traffic in the wrong epochs
- [S-12](S-12-progress-too-long.md). A switch's progress could be longer than a coordinator reads
- [S-13](S-13-burst-degrades-a-quiet-count.md). One late burst degraded a small count that it did not match
- [S-14](S-14-ipv6-flood-makes-its-switch-late.md). A flood with forged IPv6 addresses made its switch late
- [S-1701](S-1701-labels-spelt-again-for-every-filter.md). One owner's filter on a long list stalled admission and the switches

## Reports and the merge

- [K-3017](K-3017-an-overdue-epoch-got-no-turn.md). An epoch whose merge failed had no answer for as long as processors were short
- [K-3029](K-3029-a-sites-return.md). The first epochs after a site's return are slow, and lack switches (open)
- [K-3032](K-3032-unequal-sites.md). Admission assumes that aggregators take equal shares (open)
- [K-3018](K-3018-the-rough-storm-collapsed.md). The rough storm with two coordinators killed collapsed (open)
- [K-3013](K-3013-wrong-answers-in-a-storm.md), [K-208](K-208-a-recorded-storm-collapsed.md), [K-213](K-213-first-answers-without-a-switch.md). Wrong, missing and empty answers at full size (not reproduced)
- [K-3030](K-3030-two-deaths-in-a-storm.md). When two of five coordinators die in a storm, that epoch can be late (open)
- [K-3033](K-3033-cubic-across-sites.md). With the kernel's default, slight packet loss between sites made answers late
- [R-1](R-1-stale-coordinator-gives-wrong-labels.md). A coordinator whose log was behind put the wrong labels into an `ok` answer
- [R-2](R-2-flood-hides-its-switch.md). A scan or a flood took the switch where it entered out of every answer
- [R-3](R-3-one-victim-on-one-core.md). A spread flood on one victim was merged on one core
- [R-4](R-4-high-ids-stop-answers-after-an-outage.md). With high switch ids, an outage of some minutes stopped all answers for good
- [R-5](R-5-one-answer-fails-its-group.md). One answer that could not be made left other queries without answers for ever
- [R-6](R-6-backlog-holds-up-revisions.md). While the epochs of a long outage were published, new epochs got no revisions
- [R-7](R-7-retiring-a-switch-ends-revisions.md). Retiring a switch ended the revisions of the last 40 s
- [R-8](R-8-switches-forget-the-last-copy.md). Switches forgot an epoch of which only one copy was left
- [R-10](R-10-cold-switches-starve-coordinators.md). Coordinators that are short of processors miss the deadline
- [R-11](R-11-overtaken-merge-ends-revisions.md). An answer of the last resort was never revised
- [R-12](R-12-last-resort-just-after-an-outage.md). The last resort emptied an epoch that had closed in an outage
- [R-13](R-13-large-plan-fills-the-heap.md). A large plan for many switches at once ended the coordinator
- [R-14](R-14-hurried-merge-drops-the-busiest.md). A merge that was short of time left out the busiest switch
- [R-15](R-15-high-ids-fill-the-links.md). High switch ids filled the links between coordinators
- [R-16](R-16-backlog-with-high-ids-fills-the-heap.md). With high switch ids, an outage's backlog could fill the heap
- [R-17](R-17-slow-merges-forgotten-too-soon.md). Slow merges were forgotten too soon, and the last resort was needed again
- [R-18](R-18-dead-non-voters-keep-a-stuck-coordinator.md). While a non-voter was down, a coordinator whose log was stuck stayed in the view
- [R-19](R-19-hurried-merge-after-an-outage.md). A merge that began just after an outage published `no_data`, though it had every switch

## Windows

- [W-1](W-1-window-waits-for-its-backlog.md). A window's newest answer waits for its backlog
- [W-2](W-2-window-degraded-inside-its-envelope.md). A window is degraded inside its envelope

## Admission and the clients

- [Q-1](Q-1-abandoned-request-undoes-a-later-one.md). A request that was given up undid a later change
- [Q-2](Q-2-too-many-measurements.md). Admission accepted more measurements than a switch can hold, and every switch crashed
- [Q-4](Q-4-no-limit-on-an-epochs-keys.md). Nothing limited an epoch's keys, and the coordinators ran out of memory
- [Q-6](Q-6-same-envelope-for-all.md). Queries that reached an idle network together all got the first one's envelope
- [Q-7](Q-7-too-many-keys-inside-the-envelope.md). An answer with too many keys is degraded inside its envelope
- [Q-8](Q-8-other-shape-inside-the-envelope.md). Traffic of another shape, or at another switch, is degraded inside its envelope
- [Q-9](Q-9-fallen-traffic-is-degraded.md). Answers are degraded because traffic has fallen
- [Q-10](Q-10-watch-skips-answers.md). `query watch` skipped answers after an outage
- [Q-11](Q-11-cancel-overbooks-switches.md). A query that was to share a cancelled measurement overbooked the switches
- [Q-12](Q-12-lost-output-exits-with-0.md). Commands exited with 0 when their output was not written
- [Q-13](Q-13-plain-requests-refused-under-churn.md). An administrator's plain requests were refused under heavy churn
- [Q-15](Q-15-restarted-coordinator-forgets-absent-switches.md). A restarted coordinator admits queries as if absent switches did not exist
- [Q-16](Q-16-offer-is-refused.md). An offer can be refused when it is submitted
- [Q-17](Q-17-old-picture-after-a-pause.md). A coordinator that was out of touch admits on its old picture of the traffic

## Sampled input, found at `eb42b7bc`

- [S-3904](S-3904-an-alarm-was-degraded-by-its-flood.md). An alarm on sampled input was degraded by the flood that it looked for
- [S-3901](S-3901-jumbo-frames-degraded-other-customers.md). One customer's jumbo frames degraded other customers' queries
- [K-3038](K-3038-a-share-was-admitted-on-a-high-estimate.md). A share of samples was admitted on an estimate that errs high
- [U-3010](U-3010-the-billing-recipe-failed-on-samples.md). The billing recipe was refused on sampled routers

## The API and alerts

- [A-3409](A-3409-a-rule-and-an-unsafe-edit-overlap.md). A rule for routes and an unsafe edit were both accepted
- [Y-3205](Y-3205-the-leader-lowers-a-route-rules-threshold.md). The leader lowered the threshold of a query that had a rule for routes
- [K-3010](K-3010-an-old-unsafe-rule-went-on-announcing.md). After an upgrade, an old rule on a share blackholed a bystander
- [A-3401](A-3401-apply-mixed-old-and-new-files.md). `query apply` blackholed hosts that neither the old files nor the new would drop
- [A-3402](A-3402-changing-a-rule-lost-its-alerts.md). With flow exports, changing a rule dropped a route, undid a withdrawal and lost an alert
- [K-3008](K-3008-apply-brought-back-a-removed-rule.md). `query apply` brought back a rule that had just been removed
- [A-3411](A-3411-ended-floods-got-routes-after-a-dry-run.md). Going from a dry run to announcing blackholed floods that had ended
- [O-3605](O-3605-a-forced-start-undid-a-withdrawal.md). A forced start announced a blackhole that an operator had withdrawn
- [X-4004](X-4004-announced-without-a-session.md). A route was announced, and its incident mitigated, with no BGP session
- [A-3408](A-3408-a-losing-route-counted-as-announced.md). A route that GoBGP never sent counted as announced
- [A-3410](A-3410-mitigate-stopped-obeying-at-400-rules.md). With 400 Flowspec rules, `mitigate` stopped obeying
- [X-4003](X-4003-mitigate-announced-another-community.md). `mitigate` announced another community than it was given
- [X-4003b](X-4003b-mitigate-started-with-a-refused-community.md). `mitigate` started with a community that GoBGP refuses
- [C-3001](C-3001-a-lapsed-route-stayed-announced.md). A lapsed route stayed announced in an incident's record
- [X-4007](X-4007-the-unit-opened-gobgps-api.md). The shipped unit started GoBGP with its API on every address
- [X-4010](X-4010-flowspec-validation-was-not-mentioned.md). The guide omitted the check by which routers reject Flowspec rules
- [X-4002](X-4002-one-cluster-resolved-anothers-alert.md). One cluster resolved another's alert at a shared Alertmanager
- [X-4001](X-4001-a-group-of-alertmanagers-paged-again-and-again.md). A group of Alertmanagers paged again and again for one alert
- [K-3009](K-3009-a-cut-off-file-pruned-the-rest.md). `query apply --prune` with a file that was cut off cancelled the rest
- [U-3001](U-3001-apply-hid-unknown-labels.md). `query apply` hid that a query's filter matches nothing
- [U-3002](U-3002-replacing-a-kept-query-shortened-the-bill.md). Replacing a kept query silently shortened the bill
- [U-3003](U-3003-prune-cancelled-the-overview.md). `--prune` cancelled the overview
- [U-3007](U-3007-a-partial-step-counted-as-whole.md). A percentile took a partial step for a whole one
- [U-3008](U-3008-a-late-bill-used-hours.md). A late bill silently used hourly steps
- [C-3003](C-3003-a-range-lost-its-last-step.md). The console's percentile lost the last step of a range
- [C-3002](C-3002-an-edit-dropped-keep.md). The console's Edit silently dropped `KEEP`
- [C-3004](C-3004-old-traffic-shown-as-live.md). The overview showed old traffic as live when no switch reported
- [C-3005](C-3005-long-ranges-were-stale.md). On long ranges, live figures were minutes old, and a mean was one sample
- [C-3006](C-3006-a-live-panel-jumped-back.md). A live top panel jumped back in time
- [C-3007](C-3007-a-lower-bound-shown-as-the-rate.md). Alerts showed an early notice's lower bound as the rate
- [U-3011](U-3011-a-percentile-was-silent-about-customers.md). `percentile` was silent about customers that it lacks
- [C-3009](C-3009-a-series-hid-its-edits.md). A series did not show that its filter was edited
- [C-3010](C-3010-moments-under-one-total.md). A customer's report mixed moments under one total
- [O-5502](O-5502-finalize-overlooked-a-standby.md). `upgrade finalize` shut out a standby collector of the old release
- [O-5504](O-5504-an-older-backup-awaited-no-series.md). After restoring a backup from before finalize, old points were silently absent
- [O-5505](O-5505-one-odd-cell-saved-ranges-as-hosts.md). One odd cell had a file's ranges saved as single hosts
- [C-3011](C-3011-follow-up-cards-stopped-at-a-spike.md). Follow-up cards stopped at a spike, and still said "ok"
- [C-3012](C-3012-the-outlook-counted-follow-ups.md). The Cluster page promised 20 more queries where three fitted
- [C-3013](C-3013-refusing-coordinators-were-called-silent.md). The Cluster page said that no coordinator answered while two did
- [C-3014](C-3014-searches-found-no-incident.md). An alert's link, and ordinary searches, found no incident
- [C-3015](C-3015-a-series-link-and-csv-differed.md). A series' link and CSV differed from its screen
- [C-3016](C-3016-a-copied-draft-was-lost.md). A draft that began as a copy was lost at a reload
- [C-3017](C-3017-narrow-screens-hid-what-matters.md). Narrow screens hid what matters
- [C-3018](C-3018-the-guide-promised-one-approval.md). The guide promised that the console approves a whole incident
- [C-3019](C-3019-small-faults-of-the-console.md). Small faults of the console and of messages, with K-3047
- [U-3013](U-3013-two-documents-were-untrue.md). Two documents were untrue
- [C-4209](C-4209-an-edit-dropped-labels-limits.md). `query edit --threshold` dropped every customer's limit, or `OF matched`
- [U-3006](U-3006-a-deleted-threshold-changed-nothing.md). Deleting a threshold from a file changed nothing
- [A-2](A-2-cancelled-queries-fill-the-heap.md). One operator's cancelled queries filled every coordinator's heap
- [A-3](A-3-cost-of-nan-disables-admission.md). One query with tiny figures switched admission off for everyone
- [A-4](A-4-backup-too-large-to-restore.md). A backup could be too large to restore
- [A-5](A-5-malformed-lists-fill-the-heap.md). Four malformed prefix lists killed a coordinator
- [A-6](A-6-revoked-key-holds-connections.md). A revoked coordinator's key could hold any number of connections to the log's port
- [A-7](A-7-revisions-raise-no-alert.md). A key that only revisions show raised no alert
- [A-8](A-8-busy-rules-starve-others.md). One operator's busy rules kept another's alerts back
- [A-9](A-9-ended-attack-is-blackholed.md). After an outage, an attack that had ended long ago was blackholed
- [A-10](A-10-stranger-shuts-out-mitigate.md). A stranger could shut coordinators out of `mitigate`
- [A-11](A-11-removed-rule-never-resolved.md). An alert was never resolved if its rule was removed just before a failover
- [A-12](A-12-console-cannot-resubmit.md). The console could not submit a query again after a 422
- [A-13](A-13-replies-too-long-to-send.md). Some replies were too long to be sent, or to be made
- [A-14](A-14-old-lists-keep-their-labels.md). Old versions of prefix lists filled the heap with their labels
- [A-15](A-15-mapped-source-damages-a-rule.md). A forged source made `mitigate` announce a damaged rule
- [A-16](A-16-rule-of-a-postponed-query.md). An alert rule stood still if its query was postponed
- [A-17](A-17-late-revisions-make-no-run.md). After an outage, late revisions could fail to raise an alert
- [A-18](A-18-restore-undoes-acknowledged-changes.md). A restore undid what the new cluster had acknowledged
- [A-19](A-19-restore-leaves-alerts-firing.md). Alerts that were firing at a backup were never resolved
- [A-20](A-20-restored-query-begins-before-its-list.md). A restored query began before its list had reached the switches
- [A-21](A-21-apply-takes-over-alert-rules.md). `query apply` changed whose alert rule it was
- [A-22](A-22-cancelled-query-loses-late-alerts.md). A flood in the revisions of a cancelled query raised no alert
- [A-23](A-23-two-labels-share-an-alert.md). Two keys with two labels could share one alert
- [A-24](A-24-late-revision-and-the-hold-down.md). An alert was resolved before its hold-down
- [A-25](A-25-removed-destination-keeps-firing.md). Removing a rule and then its destination left alerts firing
- [A-26](A-26-locale-mangles-a-label.md). Without a UTF-8 locale, another query was saved than was typed
- [A-27](A-27-retry-after-a-renaming.md). The retry of a saved query was refused once a switch had been renamed
- [A-28](A-28-flowspec-drops-all-of-sctp.md). A Flowspec rule for one port of SCTP dropped all its ports
- [A-29](A-29-abandoned-list-outlives-its-removal.md). A list that was given up was created after its removal
- [A-30](A-30-late-revision-raises-an-ended-flood.md). A late revision raised a flood again that had been resolved
- [A-31](A-31-stale-names-of-switches.md). A cut-off coordinator gave old names of switches, and queries were saved with the wrong one
- [A-32](A-32-members-list-from-a-cut-off-coordinator.md). `members list` showed an old list from a coordinator that was cut off
- [A-33](A-33-alerts-from-a-snapshot.md). A restored snapshot's alerts went on firing, and hid new attacks
- [A-34](A-34-route-outlasts-five-minutes.md). A route could outlast the coordinators by a second more than five minutes
- [A-35](A-35-late-keys-beyond-the-room.md). A late revision's keys beyond a rule's room raised no alert
- [A-36](A-36-ended-flood-raised-for-want-of-room.md). A late revision raised an ended flood again for want of room

## Promises under faults

- [PF-2](PF-2-rolling-restart-loses-late-reports.md). A rolling restart keeps late reports out of some epochs for good
- [PF-3](PF-3-outage-after-a-list-change.md). An outage just after a list's change left its queries without data
- [PF-4](PF-4-healthy-switch-misses-revision-0.md). A healthy switch misses revision 0 through one failure
- [PF-5](PF-5-nothing-sent-without-a-majority.md). Without a majority switches send nothing, and the busiest lose epochs
- [PF-6](PF-6-envelopes-low-on-flow-exports.md). With flow exports, 4 to 8% of first envelopes are below the traffic
- [PF-7](PF-7-over-2-mbps-on-the-wire.md). A switch could pass 2 Mbps on the wire
- [PF-8](PF-8-alert-outlives-its-answers.md). After an outage longer than the retention, an alert that had fired was never resolved
- [PF-9](PF-9-revoked-stream-gets-later-answers.md). A revoked token's stream was sent answers from after the revocation
- [PF-10](PF-10-slow-clock-shown-as-right.md). A switch whose clock was two hours slow was shown with an offset of 0
- [PF-11](PF-11-filter-of-4096-prefixes.md). A filter with the documented 4,096 prefixes was refused
- [PF-12](PF-12-restarted-coordinator-stores-nothing.md). A coordinator that restarts during an outage stores nothing, and the busiest switches lose epochs
- [PF-13](PF-13-reply-names-an-epoch-that-moves.md). The reply for a large list could name a first epoch from which the list did not hold
- [PF-14](PF-14-small-change-waits-behind-a-delivered-list.md). A small change of a list could get a 503 after a large one had been delivered
- [PF-15](PF-15-list-shown-with-an-epoch-that-moves.md). Reading a list could give a first epoch from which it did not hold
- [PF-16](PF-16-latest-answer-absent-after-an-outage.md). Just after a long outage, some queries had no latest answer
- [PF-17](PF-17-new-sampling-unknown-to-admission.md). Admission can be slow to learn that a switch samples
- [PF-18](PF-18-cut-off-switch-loses-the-secret.md). A switch that was cut off for minutes came back to sums, but not to distinct counts
- [PF-19](PF-19-change-of-secret-waits-through-an-outage.md). A change of secret that waited through an outage left distinct counts without data
- [PF-20](PF-20-wrong-key-does-not-stop-the-start.md). A key that was not its certificate's did not stop the start
- [PF-21](PF-21-runbook-upgrade-stops-the-cluster.md). The runbook's upgrade to another wire version stopped the cluster
- [PF-22](PF-22-builds-sample-differently.md). Switches of two builds counted each pair twice
- [PF-23](PF-23-three-lines-for-a-wrong-address.md). A wrong `api.listen` stopped a coordinator with three lines, not one

## Gaps that the docs had admitted

- [K-1](K-1-keys-and-answers-expire-early.md). Idempotency keys, refusals and answers expired early
- [K-2](K-2-input-that-reads-too-low.md). Six kinds of input gave `ok` answers that were too low
- [K-3](K-3-full-links-stop-answers.md). Full links between coordinators stopped all answers
- [K-4](K-4-a-merge-has-no-deadline.md). A merge had no deadline
- [K-6](K-6-stalls-and-growth-unexplained.md). Stalls and growth whose fix was only inferred
- [K-7](K-7-stolen-switch-key.md). One switch's key degrades all answers, and its frames outlived its revocation
- [K-8](K-8-leftover-work-and-wrong-routes.md). A viewer left minutes of work behind, and alerts and routes can be wrong
- [K-9](K-9-full-links-carry-no-whole-switch.md). On full links revision 0 had almost no switches
- [K-11](K-11-late-reports-miss-their-revision.md). Late reports can miss their revision
- [K-12](K-12-other-ways-to-degrade-inside.md). Other ways in which answers are degraded inside their envelope
- [K-13](K-13-first-epochs-lack-switches.md). A new query's first epochs could lack switches for good
- [K-16](K-16-time-budgets-exceeded.md). A switch's processor, the log's commit and first epochs can exceed their time
- [K-17](K-17-eased-tests.md). Tests and checkers had been eased
- [K-18](K-18-tests-that-fail-by-chance.md). Some tests have failed now and then
- [K-19](K-19-untrue-sentences.md). Seven sentences in the documents were untrue
- [K-20](K-20-old-answers-go-too-slowly.md). A store that was over its limit dropped too little, and filled the disk
- [K-21](K-21-huge-pages-stop-a-coordinator.md). The first touch of a huge page stopped a coordinator

## Found at `0f1b7579` and since

- [A-101](A-101-exports-not-awaited.md). With no fault, a bystander was blackholed
- [A-102](A-102-restart-blackholes-a-bystander.md). Restarting a busy switch blackholed a bystander
- [A-103](A-103-ended-flood-blackholed.md). After an outage, a flood that had ended minutes ago was blackholed
- [A-104](A-104-apply-after-an-outage.md). After an outage, `query apply` doubled a query, or was undone by an earlier run
- [A-105](A-105-passing-keys.md). Passing keys kept a steady flood from ever firing
- [A-106](A-106-scrape-lacks-a-router.md). A steady flood was absent from most scrapes
- [A-107](A-107-latest-goes-back.md). With one switch out of service, `latest` and Prometheus went back in time
- [A-108](A-108-new-share-is-silent.md). With any switch out of service, a new rule on a share was silent for 40 s
- [A-109](A-109-unseen-space-splits-a-label.md). An unseen space split a customer, and hid its flood
- [A-110](A-110-refused-apply-half-acts.md). A refused `query apply` left two queries standing, or none
- [A-111](A-111-renamed-query.md). Renaming a query left its alert firing at Alertmanager
- [A-112](A-112-apply-withdraws-a-route.md). `query apply` withdrew a route in mid-flood
- [A-113](A-113-returned-flood-is-resolved.md). A flood that had returned was resolved
- [A-114](A-114-removal-raises-an-alert.md). Removing a quiet rule sent a false alert
- [A-115](A-115-ordinary-files-refused.md). Files as spreadsheets and Windows save them were refused
- [A-116](A-116-history-until-soon.md). A history that ended just ahead said that there was no answer
- [A-117](A-117-rule-added-twice.md). The same `alert add` gave two rules
- [A-119](A-119-repeated-field-spoils-a-batch.md). A field given twice in one query failed its whole batch
- [A-120](A-120-repeated-cancel.md). A repeated cancel by name ended another owner's query
- [A-301](A-301-ended-flood-charged-to-a-dead-switch.md). An ended flood was charged to a dead switch, and the next got no alert
- [A-302](A-302-new-share-while-a-switch-is-down.md). A share that was added while a busy switch was down blackholed a bystander
- [A-303](A-303-edit-silences-a-share.md). After a switch had died, editing a share's filter silenced its rules
- [A-304](A-304-key-history-while-a-window-fills.md). `query history --key` showed 40 Gbps as 675 Mbps while a window filled
- [A-305](A-305-key-of-two-labels.md). A key of two labels, copied from a table, was shown as never listed
- [A-306](A-306-combining-accents-split-a-label.md). Composed and combining accents split a customer
- [A-501](A-501-second-switch-fails.md). A route went in mid-flood when a second switch failed
- [A-502](A-502-share-without-a-live-router.md). A share fired for a bystander while a live router was missing from its query
- [A-811](A-811-scrapes-pass-over-a-flood.md). Prometheus lacked 100 s of answers after a router's switch died
- [A-812](A-812-label-copied-from-the-file.md). A label copied from its own file matched nothing
- [A-813](A-813-import-drops-rows.md). `lists import` dropped rows without a word
- [A-814](A-814-import-misreads-limits.md). `lists import` misread limits by up to 1,000 times
- [A-815](A-815-past-answers-by-the-new-version.md). After an edit, past answers were described by the new version
- [A-816](A-816-console-goes-back-in-time.md). The console's live view went back in time
- [A-817](A-817-new-console-lacks-the-routers.md). With 500 queries, a newly opened console lacked the routers that export flows
- [A-818](A-818-refused-routes-wait-a-minute.md). A route that had no room waited a minute after there was some
- [A-819](A-819-sign-on-is-always-remembered.md). Sign-on kept the token in the browser, though Remember was not ticked
- [A-820](A-820-follow-up-of-the-old-filter.md). After a filter's edit, Follow up showed the old filter's traffic
- [A-821](A-821-lost-exports-raise-a-bystander.md). A share fired for a bystander when a router lost 15 s of exports
- [A-822](A-822-query-owner-steers-anothers-routes.md). A query's owner can steer another owner's routes
- [A-913](A-913-import-still-misreads-limits.md). `lists import` read `500.000` as 500, and missed a unit before brackets
- [A-941](A-941-latest-goes-back-for-a-slower-router.md). The latest answer went 45 s back when a router became slower
- [A-942](A-942-reroute-raises-a-bystander.md). A reroute to a router that exports flows blackholed a bystander
- [A-943](A-943-import-drops-a-headings-scale.md). `lists import` dropped a heading's scale
- [A-944](A-944-slower-router-is-called-degraded.md). A healthy router whose delay grew raised a `degraded` alert
- [A-945](A-945-slower-router-loses-its-route.md). A route was withdrawn in mid-flood when a router became over 40 s late
- [A-981](A-981-alert-after-a-backup-is-never-resolved.md). An alert that fired after a backup is never resolved after its restore
- [A-982](A-982-overdue-router-stalls-the-status.md). While a router was overdue, scrapes and the status took many seconds
- [A-983](A-983-withdrawal-leaves-a-shared-route.md). `mitigate withdraw` succeeded though the route stayed
- [C-101](C-101-edit-undoes-a-colleagues.md). The console's edit undid a colleague's
- [C-102](C-102-follow-ups-cancelled-without-warning.md). Cancelling follow-ups removed their rules without a word
- [C-103](C-103-renamed-follow-up-is-lost.md). A renamed follow-up stood on, and was shown as not running
- [C-104](C-104-sign-out-is-for-one-address.md). Signing out held for only one coordinator's address
- [C-105](C-105-search-misses-revocations.md). The search of Access missed revocations
- [C-106](C-106-removed-rule-keeps-its-warning.md). A removed rule's warning stayed, with no way given to clear it
- [C-107](C-107-small-faults-of-the-console.md). Small faults of the console
- [D-2](D-2-leader-with-a-minority.md). A leader with a minority is not deposed
- [D-3](D-3-replaced-machine-takes-its-seat-back.md). A replaced machine takes the seat from a successor that paused
- [D-4](D-4-gobgp-4.md). With GoBGP 4, a route was refused, or never withdrawn
- [D-5](D-5-stopping-ratis-can-hang.md). Stopping Ratis can hang for good
- [D-7](D-7-roll-calls-on-slow-disks.md). On slow disks, voters spoil each other's roll calls
- [D-8](D-8-snapshot-discards-a-queued-write.md). A follower never acknowledges again after a snapshot
- [D-9](D-9-acknowledged-before-the-sync.md). After a truncation, a follower acknowledges what it has not synced
- [D-11](D-11-error-leaves-a-coordinator-failing.md). An Error leaves a coordinator up and failing
- [D-12](D-12-envelope-judged-on-a-partial-reading.md). An envelope is judged on a partial reading
- [D-13](D-13-alertmanager-url-with-a-query.md). An Alertmanager URL with a query string never worked
- [H-101](H-101-copies-escape-the-quota.md). One operator could hold the whole fleet, past her quota
- [H-102](H-102-others-keys-lock-operators-out.md). One token's idempotency keys lock every operator out
- [H-103](H-103-one-text-blocks-submissions.md). One query text blocked submissions and cancels for minutes
- [H-104](H-104-batches-take-every-thread.md). Batches occupy every planning thread
- [H-105](H-105-unread-replies-fill-the-heap.md). Unread replies fill the heap
- [H-106](H-106-field-names-fill-the-heap.md). Unknown field names end a coordinator
- [H-107](H-107-large-scrapes-fill-the-heap.md). Large scrapes end a coordinator
- [H-108](H-108-list-readers-hold-up-answers.md). Readers of a large list hold up reads of answers
- [H-109](H-109-large-list-cannot-change.md). A list within the limits cannot be changed
- [H-110](H-110-batch-attempts-not-audited.md). A batch's attempts past a quota are not audited
- [H-501](H-501-buffers-of-ended-counts.md). The heap grew while distinct counts came and went
- [I-101](I-101-a-zero-erases-a-hash.md). A flood on one address was miscounted
- [I-102](I-102-both-timeouts.md). A flow that was held for both timeouts was left out
- [I-103](I-103-export-queue.md). A flow in a growing export queue was left out
- [I-104](I-104-sampled-ends.md). Sampled flows were moved towards their middles
- [I-105](I-105-rounded-parts.md). Small flows were all rounded the same way
- [I-106](I-106-one-monitors-timeout.md). One monitor's timeout was taken for all
- [I-107](I-107-empty-records.md). Records of no packets counted as distinct pairs
- [I-108](I-108-clock-ahead.md). A router's clock that was visibly ahead was believed
- [I-109](I-109-stamped-by-arrival.md). Flows that are stamped by arrival can be in a later epoch
- [I-110](I-110-router-with-one-port.md). A router with one port was counted twice
- [I-111](I-111-too-many-streams.md). Two exports of the same traffic were added up
- [I-112](I-112-counts-that-show-their-fault.md). Scaled, wrapped and non-IP counts were believed
- [I-113](I-113-replaced-streams.md). A stream that was gone kept its router missing
- [I-114](I-114-restarted-writer.md). A pipe's writer could not be restarted
- [I-115](I-115-misdated-record.md). One misdated record kept a router missing
- [I-116](I-116-replaced-sampler.md). A replaced sampler kept its router missing
- [I-117](I-117-listed-bundle.md). A listed bundle spoilt every epoch
- [I-118](I-118-bunched-epochs.md). Epochs that were sealed together overflowed the send buffer
- [I-301](I-301-two-timeouts-of-a-minute.md). A flow that is held for two long timeouts is left out
- [I-302](I-302-prompt-record-hides-a-queue.md). One prompt record hid how long others waited
- [I-303](I-303-second-export-replaces-a-card.md). A second export stood in for a dead line card
- [I-304](I-304-replies-equal-to-requests.md). Replies that equalled their requests were left out
- [I-305](I-305-ports-that-overlap.md). A port that overlapped with its replacement was left out
- [I-306](I-306-one-unscaled-record.md). One unscaled record hid that all others were scaled
- [I-307](I-307-slow-batches.md). sFlow in batches of over 1.25 s was counted in the wrong epoch
- [I-308](I-308-writer-without-an-end.md). A pipe's next writer ended the switch if no end was read between
- [I-601](I-601-amplified-replies.md). Amplified replies passed for forwarded counts
- [I-602](I-602-paced-batches.md). An sFlow batch that took over 100 ms to send counted when it arrived
- [I-603](I-603-first-batch-behind-counters.md). A counter datagram made a flood's first batch count in the wrong epoch
- [I-604](I-604-port-joins-a-busy-bundle.md). A port that joined a busy bundle was left out
- [I-605](I-605-end-reason-ignored.md). One record made two long timeouts trusted for good
- [I-606](I-606-interval-and-space.md). A sampler that states only an interval and a space is taken to be random
- [I-607](I-607-cards-with-two-rates.md). Line cards with different rates were `missing`, and no line helped
- [I-608](I-608-router-taken-for-a-probe.md). One sample from a router to itself made it a probe
- [I-609](I-609-arrival-without-a-long-flow.md). Routers that are stamped by arrival were `missing` without a long flow
- [I-681](I-681-restart-on-another-port.md). A router that restarted on another port was `missing` for a timeout too long
- [I-682](I-682-pace-of-an-ended-flood.md). A quiet sFlow agent was taken for stalled just after a flood
- [I-683](I-683-two-long-timeouts-start-late.md). A router with two long timeouts misses its first epochs
- [I-684](I-684-lull-taken-for-a-stall.md). A quiet router was taken for stalled when a longer flow followed a lull
- [I-911](I-911-short-stay-in-a-bundle.md). A port that joined a bundle was left out if it was seen again
- [I-912](I-912-another-cards-totals.md). One card's totals of losses ended the wait for all
- [I-913](I-913-out-bytes-taken-for-wrapped.md). Many out bytes without packets passed for a wrapped count
- [I-914](I-914-loss-over-a-restart.md). A total that rose over a restart left `loses_nothing` in force
- [I-915](I-915-chance-checksum.md). One chance checksum made a card pass for virtual
- [I-916](I-916-coarse-header-by-arrival.md). By arrival, a header's uptime in whole seconds was taken for exact
- [I-917](I-917-batches-from-egress.md). Batches of samples from egress kept a router `missing`
- [I-918](I-918-unusable-uptimes-by-arrival.md). By arrival, NetFlow with unusable uptimes was `missing`
- [I-919](I-919-replaced-template-of-totals.md). A replaced template of totals was still awaited
- [I-943](I-943-a-line-cards-own-uptimes.md). By arrival, flows with a line card's own uptimes were in the wrong epoch
- [I-971](I-971-totals-from-another-port.md). One meter's totals of losses stood in for another's on the same host
- [I-972](I-972-one-sum-of-totals.md). A rise of one card's total went unnoticed over a restart
- [I-973](I-973-short-bundled-flood.md). A bundled port's flood of under 1,000 samples was left out
- [I-974](I-974-no-uptimes-near-a-boot.md). By arrival, NetFlow without uptimes was `missing` after its router's boot
- [I-975](I-975-unnamed-sampler-needs-a-line.md). A healthy router with an unnamed sampler needs a line
- [I-976](I-976-punctual-flow-taken-for-a-stall.md). A punctual flow from a fault's last moment passes for a new stall
- [I-977](I-977-repeated-start-without-a-predecessor.md). A repeated start without a known predecessor costs all open epochs
- [I-978](I-978-old-loss-voids-a-new-line.md). An old loss voided a `loses_nothing` that had just been added
- [I-979](I-979-card-behind-its-header.md). By arrival, a line card whose uptime is near its header's is placed by that header
- [K-22](K-22-two-voters-lose-queries.md). Two voters lose acknowledged queries
- [K-23](K-23-fast-voters-publish-the-future.md). Fast voters publish future epochs
- [K-24](K-24-late-change-of-rate.md). A late change of rate scaled a long flow wrongly
- [K-25](K-25-periodic-sampler.md). A periodic sampler gets the bound of a random one
- [K-27](K-27-seldom-stated-losses.md). Losses that a router states seldom are in no bound
- [K-28](K-28-unread-signs.md). Three signs of a miscount went unread
- [K-29](K-29-unmatched-edge.md). A wrong list of edge interfaces gave empty answers
- [K-31](K-31-key-in-another-spelling.md). A key that was spelt another way was shown as not listed
- [K-32](K-32-stale-and-leftover-routes.md). `mitigate` announced an ended flood, or left a route behind
- [K-33](K-33-race-restarts-a-slow-follower.md). A race in Ratis restarts a slow follower's log
- [K-36](K-36-backlog-takes-long.md). An outage's epochs can take over the promised 13 s
- [K-37](K-37-restore-revives-certificates.md). A restore makes revoked certificates valid again
- [K-38](K-38-secret-outlives-a-certificate.md). The hash secret outlives a certificate
- [K-39](K-39-stolen-coordinator-key.md). One stolen coordinator's key makes switches refuse all honest ones
- [K-40](K-40-one-odd-flow.md). One odd flow took a switch out of queries on ports
- [K-43](K-43-storms-lack-the-busiest-switches.md). In a storm, first answers lack the busiest switches
- [K-44](K-44-fault-runs-failed-untraced.md). Fault runs on real processes failed, and were not traced
- [K-45](K-45-healthy-exporters-missing.md). Some healthy exporters are always missing
- [K-46](K-46-live-full-link-falls-behind.md). Admission accepts what a live full link cannot count in time
- [K-47](K-47-wrong-clocks-stop-alerts.md). Wrong clocks at most switches stop alerts
- [K-49](K-49-full-links-carry-fewer-queries.md). Full links carry far fewer than 500 queries
- [K-50](K-50-slow-or-moved-webhook.md). A slow webhook lost alerts, and a changed URL never heard `resolved`
- [K-51](K-51-cancelled-query-shown-as-standing.md). The console showed a cancelled query as standing
- [K-52](K-52-short-secret-is-shown.md). A short secret in a URL is shown
- [K-53](K-53-dead-tokens-fill-the-state.md). Dead tokens fill the state for good
- [K-55](K-55-send-buffer-overflows.md). A busy switch drops its oldest epochs after ten seconds
- [K-56](K-56-coarse-samples-prolong-alerts.md). With coarse samples, an alert and its route lasted five minutes too long
- [K-57](K-57-fast-link-degrades-sums.md). A fast link degrades sums inside their envelopes
- [K-58](K-58-busy-switch-priced-as-four-times-the-next.md). A truly busy switch is priced as four times the next
- [K-59](K-59-route-lapses-after-a-gap.md). After a gap, a route lapsed in mid-flood
- [K-60](K-60-watch-ends-early-or-never.md). `query watch` missed the last revisions, and hung across a forced start
- [K-61](K-61-documents-are-untrue.md). Documents were untrue, or contradicted each other
- [K-63](K-63-tests-of-wrong-counts.md). Tests demanded the wrong count
- [K-64](K-64-simulations-pass-by-their-seed.md). Simulations pass by their seed
- [K-65](K-65-loads-and-limits-were-lowered.md). Loads and limits of several tests were lowered
- [K-66](K-66-checkers-excuse-what-is-promised.md). The checkers excused what is promised
- [K-67](K-67-much-is-unchecked.md). Several kinds of fault are unchecked
- [K-201](K-201-missing-at-an-outages-end.md). A healthy switch was in no revision of the epoch in which an outage ended
- [K-202](K-202-switch-and-home-die-before-the-copy.md). A revision is lost if a light switch and its home die before its spare copy is made
- [K-203](K-203-survivor-stops-storing.md). In a simulated outage the one working coordinator stopped storing after 42 s
- [K-211](K-211-elections-put-a-backlog-off.md). Each election puts an outage's backlog off
- [K-217](K-217-repeated-refusal-differs.md). A retry of a refused query can get another reply
- [K-222](K-222-one-collector-in-two-spellings.md). A collector in two letter cases became two
- [K-301](K-301-alerts-expire-undelivered.md). An alert that waits past the retention is never delivered
- [K-302](K-302-tiny-delta-is-nominal.md). A tiny delta was admitted, but not guaranteed
- [K-206](K-206-a-windows-level-is-not-fixed.md). The proof takes a window's planned level to be fixed
- [K-207](K-207-a-windows-secret-stays.md). A window's hash secret never rotates
- [L-101](L-101-unsaved-entries-beneath-a-snapshot.md). After a network cut, a coordinator serves other answers and never rejoins
- [L-102](L-102-bad-bit-taken-for-a-torn-write.md). One bad bit in the open log file deletes acknowledged queries
- [L-103](L-103-damaged-store-is-copied-to-all.md). One bad bit in a store spreads to every coordinator, and stops the cluster
- [L-104](L-104-loaded-state-differs-from-replayed.md). Coordinators disagree about an acknowledged query after one loads a snapshot
- [L-105](L-105-frozen-leader-keeps-the-lead.md). A leader with a frozen file system stops all answers
- [L-106](L-106-full-temporary-folder.md). A coordinator with a full temporary folder never serves
- [L-107](L-107-one-failed-vote-stops-elections.md). One failed write of a vote leaves sound voters without a leader
- [L-108](L-108-short-leader-restarts-a-copy.md). A leader's short disk restarts a follower's copy for ever
- [L-109](L-109-bad-bit-in-the-file-of-members.md). One bad bit in the file of members keeps a node down, or takes another's vote
- [L-110](L-110-revisions-wait-too-long.md). Reports that waited for disk room, or behind a seal, were dropped
- [L-111](L-111-kill-as-a-snapshot-is-put-in-place.md). A kill as a snapshot is put in place loses that disk
- [L-112](L-112-late-retry-of-a-cancel.md). A late retry of a cancel got 200 with `q-0`
- [L-113](L-113-nothing-committed-while-ready.md). The log committed nothing for 15 s while a majority was ready
- [L-310](L-310-bad-bit-in-the-revocations.md). One bad bit in the file `revoked` revoked another serial number
- [L-601](L-601-late-switches-are-ignored.md). Switches that booted after a roll call did not stop an old log
- [L-602](L-602-tokens-wait-for-the-switches.md). After a power cut, a minority of the switches gets no answers
- [L-603](L-603-retired-switch-still-awaited.md). A retired switch was still awaited after a power cut
- [L-604](L-604-corrected-voters-lack-proof.md). Voters whose slow clocks were put right lacked a proof of the time
- [L-606](L-606-fast-voters-at-an-upgrade.md). Fast voters published the future just after an upgrade
- [L-607](L-607-moving-switch-counts-twice.md). A fast switch that changed homes counted as two
- [L-801](L-801-copied-files-are-never-synced.md). A power cut soon after a copy of the data directories lost every log
- [L-911](L-911-a-mark-carries-the-time-to-an-old-cluster.md). Disks from before a resize went on at once if the switches were away
- [L-912](L-912-two-logs-begin-a-term-alike.md). A receipt missed an old log whose next term began alike
- [L-913](L-913-a-switch-that-met-an-old-log.md). A switch that had met an old log was refused for good
- [L-961](L-961-old-log-shows-a-stale-state.md). An old log that waited for its switches showed its state as current
- [L-962](L-962-wiped-non-voter-gives-an-old-log-the-time.md). A wiped non-voter let an old log publish
- [L-963](L-963-a-snapshot-hides-an-old-log.md). After a snapshot and a restart, receipts no longer stopped an old log
- [O-101](O-101-forced-start-from-an-older-log.md). A forced start by the runbook drops queries that a surviving disk holds
- [O-103](O-103-dead-name-server-freezes-switches.md). A dead name server freezes switches
- [O-104](O-104-second-upgrade-reuses-the-id.md). Upgrading again after going back keeps the cluster's id
- [O-105](O-105-status-hides-a-voter.md). The status says that all is well while a voter is out of the log
- [O-106](O-106-failed-lookup-at-boot.md). A failed lookup at boot leaves the service down
- [O-107](O-107-removal-revokes-nothing.md). A removal can revoke nothing, without a word
- [O-108](O-108-resize-undoes-a-drain.md). A resize undoes --no-aggregator
- [O-201](O-201-withdrawing-an-incident-announces-more.md). Withdrawing an incident blackholed 20 more hosts
- [O-202](O-202-apply-undoes-a-withdrawal.md). `query apply` announced a route again that an operator had withdrawn
- [O-203](O-203-new-window-withdraws-a-route.md). `query apply` that added a window withdrew a steady flood's route
- [O-204](O-204-follow-ups-drop-the-filter.md). An incident's report named a bystander as the attack's main source
- [O-205](O-205-peak-of-some-keys.md). A carpet's peak was stated as 15.4 to 16.5 Gbps, and was 116
- [O-206](O-206-unit-in-a-heading.md). `lists import` read 40 under `Limit Gb/s` as 40 bytes
- [O-207](O-207-refused-change-loses-epochs.md). A collector that refused a change lost five epochs
- [O-208](O-208-emptied-collector.md). A collector that lost its last router kept its files
- [O-301](O-301-damaged-survivor-is-not-named.md). A forced start by the runbook dropped queries that a slightly damaged disk held
- [O-302](O-302-lost-epochs-resolve-a-window.md). After a forced start, a windowed query resolved a steady flood's alert
- [O-303](O-303-going-back-reuses-ids.md). Going back to copied data directories hung, or reused ids
- [O-310](O-310-restore-drops-withdrawals.md). A restore dropped the withdrawals of routes
- [O-501](O-501-damaged-disk-knows-better.md). A roll call went on from an old log, though a damaged disk knew of more
- [O-502](O-502-list-uploads-take-every-thread.md). Uploads of large lists held every thread of the API
- [O-503](O-503-incident-narrows.md). An incident stated a peak that its target never had
- [O-504](O-504-going-back-further-reuses-ids.md). Going back to `d24b93b8` reused ids and changed answers
- [O-505](O-505-cancels-wait-behind-explains.md). Cancels waited behind others' explains
- [O-506](O-506-alert-rules-fill-the-heap.md). Alert rules could fill the heap
- [O-507](O-507-histories-fill-the-heap.md). Readers of histories could end a coordinator
- [O-508](O-508-readers-of-the-switches-hold-every-thread.md). Readers of the switches held every thread of the API
- [O-801](O-801-second-upgrade-waits-for-the-first.md). A second upgrade waited for the entries of the first
- [O-811](O-811-disks-from-before-a-resize.md). Disks from before a resize went on under the old id
- [O-812](O-812-a-carrier-of-the-time-ends-the-guard.md). One carrier of the time let an old log go on for good
- [O-813](O-813-an-old-disk-that-knows-no-switch.md). An old disk that knew no switch ignored later receipts
- [O-814](O-814-a-restore-with-another-fleet.md). A sole voter's restore never began without the backup's switches
- [O-951](O-951-a-log-that-knows-no-switch.md). An old log that knows of no switch waits for none
- [O-952](O-952-fleet-apply-retires-a-commented-row.md). `fleet apply` retired a router whose row began with `#`
- [O-953](O-953-thousands-separator-in-an-ifindex.md). `fleet apply` read the interface `1,001` as two
- [O-954](O-954-further-column-gives-the-labels.md). After an upgrade, a list's further column gave its labels, and the changelog had no step
- [O-964](O-964-status-misses-a-retired-switch.md). `status` asked for attention to a retired switch
- [PF-105](PF-105-revision-completes-a-run.md). A revision that completed a rule's duration did not fire it
- [PF-106](PF-106-key-does-not-hold-a-refusal.md). An idempotency key did not hold a refusal to its request
- [PF-107](PF-107-slow-clocks-count-late.md). Slow clocks at most switches count only after half a minute
- [PF-201](PF-201-refused-list-saved-by-a-retry.md). A list's 422 was not final
- [PF-202](PF-202-envelopes-ignore-a-rise-in-bytes.md). For 3 s after a close, envelopes ignored a rise in bytes or packets
- [PF-301](PF-301-duplicate-after-a-restart.md). After coordinators restarted, a known duplicate switch counted again
- [PF-302](PF-302-successor-away-for-longer.md). A successor that reboots loses its seat to the replaced machine
- [PF-303](PF-303-switch-skips-by-its-clock.md). A switch that paused or restarted in an outage skipped epochs that nobody had published
- [PF-304](PF-304-lower-threshold-in-a-cut.md). Lowering a threshold during a switch's cut loses that switch's late reports
- [PF-305](PF-305-duplicate-that-pauses.md). When the busy one of a switch's two processes paused, the idle one counted at once
- [PF-306](PF-306-overlapping-retry-audited-twice.md). A retry that overlapped its first attempt was audited as a second submission
- [PF-307](PF-307-short-leader-beside-one-voter.md). A leader that is short of room keeps the lead while a voter is away
- [PF-501](PF-501-duplicate-at-two-homes.md). One cut link let a duplicate switch count again
- [PF-502](PF-502-filtered-envelopes-miss-a-new-flood.md). Filtered queries on a new flood got envelopes below its traffic
- [PF-503](PF-503-batch-runs-out-of-keys.md). A batch saved queries and replied only 429
- [PF-504](PF-504-restart-after-an-overlap.md). A switch that had once run twice was late after its next restart
- [PF-811](PF-811-pmacct-skips-first-fragments.md). A flood of fragments made pmacct skip more than its bound allowed
- [PF-812](PF-812-pmacct-skips-long-headers.md). A watched pmacct skipped IPv6 behind a long header
- [PF-813](PF-813-header-uptime-in-whole-seconds.md). A header's uptime in whole seconds moved flows into the next epoch
- [PF-814](PF-814-bundled-flood-with-another-output.md). A port that joined a bundle was left out unless its flood went to the core
- [PF-815](PF-815-out-bytes-without-packets.md). Replies were in no bound if only their bytes were exported
- [PF-816](PF-816-probe-on-any.md). A local probe on `any` counted forwarded packets twice
- [PF-817](PF-817-a-duplicate-stops-the-proof.md). After a power cut, a duplicate switch stopped all answers
- [PF-818](PF-818-switch-wakes-in-an-outage.md). A switch that woke during a short outage was lost from new queries
- [PF-819](PF-819-flood-at-one-switch-on-a-common-port.md). A flood at one switch, on a port that all switches carry, got low envelopes
- [PF-820](PF-820-large-records-missed-again.md). An envelope missed a large record after a forecast, or among over 32
- [PF-821](PF-821-a-sound-log-is-called-old.md). After a plain power cut, coordinators called their own log old
- [PF-822](PF-822-netflow-ahead-by-arrival.md). By arrival, NetFlow from a clock that is ahead was counted early
- [R-101](R-101-two-processes-of-one-switch.md). Two processes of one switch gave `ok` answers without its traffic
- [R-102](R-102-rows-crowd-out-reports.md). In an outage, the last coordinator stopped storing reports with most of its memory free
- [R-103](R-103-backlog-outlasts-the-window.md). After a long outage, epochs were closed while their backlog was still coming
- [R-104](R-104-aggregators-away.md). Reports were given up while the voters worked and the aggregators were away
- [R-105](R-105-drain-loses-late-reports.md). Draining aggregators lost late reports
- [R-106](R-106-renaming-loses-late-reports.md). Renaming a query lost a cut-off switch's late reports
- [R-107](R-107-restart-in-an-outage.md). A switch that restarted in an outage measured nothing until it ended
- [R-108](R-108-two-spellings-of-an-address.md). A switch that spelled its coordinator's address differently reconnected for ever
- [R-310](R-310-change-of-cluster-makes-a-rival.md). After a forced start or a restore, switches were taken for their own duplicates
- [R-501](R-501-cut-during-an-outage.md). A switch that is cut off during an outage loses its first epochs
- [R-601](R-601-window-takes-every-outdated-report.md). A window took an outdated report that degraded its first answers
- [R-602](R-602-outdated-report-beside-a-left-out-router.md). Beside a left-out router, an outdated report never reached a revision
- [R-603](R-603-inexact-total-after-a-list-change.md). A revision's total can be inexact on exact input
- [R-610](R-610-first-plan-without-its-lists.md). A switch that got its first plan late did not wait for its lists
- [R-931](R-931-edit-in-a-long-cut.md). After a long cut, a switch that had missed an edit was in no revision
- [R-934](R-934-dead-switch-delays-revisions.md). While a switch was dead, revisions after missed edits took 17 s or more
- [S-101](S-101-flood-takes-its-switch-out.md). A flood took the flooded switch out of every first answer
- [S-102](S-102-small-packets-inside-envelopes.md). A flood of small packets overloads a switch inside every envelope
- [S-103](S-103-idle-network-admits-too-strict-a-count.md). An idle network admitted a distinct count that could not be met
- [S-104](S-104-admission-misses-a-port-scan.md). Admission did not see a port scan
- [S-105](S-105-least-threshold-false-bound.md). With the least positive threshold, a degraded answer was false to its bound
- [S-106](S-106-envelope-misses-a-large-record.md). An envelope misses a large flow record, and does not grow
- [S-201](S-201-idle-backup-port.md). A listed but idle port made its router `missing`
- [S-202](S-202-port-joins-a-used-bundle.md). A port that joined a bundle which had carried a packet was left out
- [S-203](S-203-scaled-counts-of-few-samples.md). Scaled counts of few samples were scaled again
- [S-204](S-204-writer-without-a-byte.md). A pipe's writer that wrote nothing ended the switch
- [S-205](S-205-template-for-each-protocol.md). A template for each protocol made a sampling router `missing`
- [S-911](S-911-distinct-flood-at-one-switch.md). PF-819 remained for distinct counts
- [S-913](S-913-switch-drops-a-list-that-is-arriving.md). A switch that came back after a list's change lost an epoch of its queries
- [S-914](S-914-many-missed-edits-delay-a-revision.md). Each missed edit delayed a switch's revision
- [T-401](T-401-cancel-with-a-site-down.md). With a coordinator and a switch down, a cancelled query's alerts keep firing
- [T-402](T-402-window-backlog-delays-revisions.md). After a long cut, a window's newest epochs are revised late
- [T-701](T-701-lagging-follower-taken-for-an-old-log.md). A follower that lagged could take its log for an old one
- [T-703](T-703-expired-token-works-again.md). An expired token worked again beside slow voters
- [T-991](T-991-few-broad-shares-of-bytes-fit.md). A quiet network takes only about 135 broad shares of bytes
- [W-201](W-201-old-switch-ignores-new-filters.md). Amid an upgrade, old switches ignored new filters, and answers were `ok` and wrong
- [W-202](W-202-mixed-coordinators-lose-distinct-counts.md). Amid an upgrade, distinct counts had no keys and no bound
- [W-203](W-203-old-switch-gets-an-empty-plan.md). Amid an upgrade, an old switch measured nothing and still contributed
- [W-204](W-204-new-commands-stop-old-coordinators.md). Amid an upgrade, one firing alert stopped the cluster
- [W-205](W-205-no-way-back-after-a-snapshot.md). A coordinator could not go back to `0f1b7579` once it had taken a snapshot
- [W-206](W-206-rates-while-a-window-fills.md). While a window filled, alerts and Prometheus gave rates up to 60 times too low
- [W-207](W-207-window-revisions-out-of-order.md). After a switch's pause, a window's revisions kept gaps, and missed a flood
- [W-208](W-208-window-memory-underpriced.md). Many small flows to one server hide a window's memory
- [W-209](W-209-empty-subject-gives-500.md). An ID token with an empty subject gave a 500
- [W-210](W-210-another-clients-token-is-accepted.md). An ID token that was issued to another client was accepted
- [W-211](W-211-providers-outage-gives-401.md). A provider's outage was reported as a refusal
- [W-212](W-212-console-rates-while-a-window-fills.md). The console's rates were too low while a window filled

## Found at `2fe60105` and since

- [A-1001](A-1001-host-flood-drops-a-prefix.md). A flood on one host discarded a whole /20
- [A-1101](A-1101-hidden-flood-waits-five-minutes.md). A flood that began under a larger one waited five minutes
- [A-1102](A-1102-dead-switch-doubles-a-filters-share.md). After any switch died, a share of a filter needed twice the traffic
- [A-1201](A-1201-chosen-threshold-drives-routes.md). A threshold that admission chose could drive routes
- [A-1202](A-1202-undeclared-mitigate-obeys-a-share.md). A `mitigate` that was set up as an Alertmanager obeyed shares and limits
- [A-1203](A-1203-prefix-fires-before-its-host.md). A flood on one host still dropped its prefix, if the prefix fired first
- [A-1204](A-1204-large-request-blocks-a-webhook.md). A request that was too large blocked a webhook for good
- [A-1301](A-1301-range-with-a-window-drops-a-prefix.md). With a window, a range of prefixes dropped a /16 for a flood on one host
- [A-1302](A-1302-range-never-fires-past-retention.md). A rule on a range of prefixes never fired if its `--for` was longer than answers are kept
- [A-1303](A-1303-window-drops-a-prefix-for-its-host.md). With a window on the rule for hosts, a flood on one host dropped its prefix
- [A-1304](A-1304-prefix-does-not-outwait-every-part.md). A prefix did not wait for every rule that could list its host
- [A-1305](A-1305-more-ways-to-a-wider-route.md). A flood on one host could still drop its prefix, and `query apply` could interrupt a route
- [A-1306](A-1306-host-inside-a-listed-prefix.md). A host's flood inside a range's listed prefix could get a wider route
- [A-3413](A-3413-flood-begins-in-an-outage.md). A host's flood that began while the majority was away dropped its /24
- [A-3403](A-3403-short-flood-in-a-window.md). A short flood on a host outlasted the wait in its prefix's window
- [A-3404](A-3404-refused-host-protects-nothing.md). A host whose own route was refused had its /24 dropped
- [A-3405](A-3405-full-rule-for-hosts.md). When the hosts' rule was full, the next victim's /24 was dropped
- [A-3406](A-3406-prefix-without-a-router.md). A prefix was dropped on an answer that lacked a router
- [A-3407](A-3407-withheld-host.md). After an outage, a host's alert was withheld and its prefix dropped
- [A-1307](A-1307-restart-between-two-floods.md). A restart of `mitigate` between two short floods on one host dropped its prefix
- [K-3006](K-3006-host-within-epsilon.md). A host just under its threshold had its /24 dropped
- [K-3007](K-3007-four-more-ways-to-a-prefix.md). A flood on one host dropped its prefix in four more ways
- [K-3007b](K-3007b-host-completes-the-wait.md). A host's flood completed the wait that a spread burst had begun
- [K-3045](K-3045-late-route-for-a-carpet.md). A carpet's route could come very late
- [A-4501](A-4501-carpet-drops-its-network-across-windows.md). A carpet on one /24 dropped its /16 if their rules had different windows
- [A-4502](A-4502-listed-host-passes-with-a-carpet.md). A range dropped a listed host's /24 near a carpet
- [A-4503](A-4503-apply-drops-a-network-between-replacements.md). `query apply` dropped a /16 while it gave three queries a window
- [A-4504](A-4504-ended-flood-dropped-when-the-session-returns.md). A flood that ended while the BGP session was down was dropped when it returned
- [A-4505](A-4505-unlisted-host-passes-with-a-carpet.md). A range with no query for hosts dropped a host's prefix near a carpet
- [A-4506](A-4506-cancelled-query-rewrites-evidence.md). Cancelling the query for /24s turned its past carpet into evidence for the /16
- [A-4507](A-4507-host-filling-a-window-passes-with-a-carpet.md). While a host's flood filled a range's window, its /25 passed with the carpet beside it
- [A-5101](A-5101-a-host-keeps-an-unsent-route.md). A host's flood kept the unsent route of an ended carpet
- [A-5104](A-5104-a-range-to-blocks-dropped-no-carpet.md). A range that stops at /24 no longer dropped an even carpet
- [A-5105](A-5105-sampling-error-hid-a-dense-carpet.md). On samples, a range no longer dropped a dense carpet
- [A-5401](A-5401-a-dry-run-keeps-a-proof.md). After a dry run, an ended carpet's /24 was dropped
- [A-5403](A-5403-a-route-without-end.md). A /24 stayed dropped once its query for hosts was edited or cancelled
- [A-5404](A-5404-a-fading-host-joins-a-carpet.md). As a host's flood left the window of a range to /24, its /23 was dropped
- [A-5405](A-5405-no-incident-while-alertmanager-is-down.md). Attacks in an outage got no incident if their Alertmanager was down too
- [A-5409](A-5409-a-removed-rule-drops-the-network.md). Removing the rule for /24s dropped their /16
- [A-5410](A-5410-a-paused-rule-adds-a-route.md). A paused rule added a route
- [A-5411](A-5411-a-network-between-two-edits.md). `apply` dropped a /16 between the edits of two thresholds
- [A-5412](A-5412-a-filter-skips-the-wait.md). A carpet on one /24 dropped its /16 if the /24s had a filter and a longer window
- [A-5413](A-5413-a-failover-loses-a-withdrawal.md). A withdrawal was lost in a failover while `mitigate` did not reply
- [Q-5801](Q-5801-a-pending-network-forgets-a-rule.md). Removing the rule for /24s dropped a /16 that was listed but not yet firing
- [Q-5802](Q-5802-one-network-keeps-a-rule-for-all.md). One listed /16 kept a removed rule alive for all others
- [Q-5803](Q-5803-a-rule-for-tcp-delays-udp.md). A rule for TCP held back a UDP carpet's route for its whole window
- [Q-5804](Q-5804-a-narrowed-filter-drops-the-network.md). Taking a flooded /24 out of its query's filter drops its /16
- [Q-5805](Q-5805-a-last-answer-hides-a-carpet.md). A cancelled query's last answer hid a later, real carpet
- [Q-5806](Q-5806-a-network-before-its-blocks-begin.md). One `apply` that added the rules for /24s and /16s dropped the /16
- [Q-5807](Q-5807-apply-does-not-count-a-new-rule.md). `apply` dropped a /16 before it added the rule for /24s
- [Q-5808](Q-5808-a-forgotten-query-drops-the-network.md). A /16 is dropped when the cancelled query for /24s passes its retention
- [K-205](K-205-an-early-alert-resolved-in-mid-flood.md). After a failover an early alert was resolved in mid-flood
- [K-214](K-214-large-customers-crowd-out-a-notice.md). Large customers crowd out a small one's early notice (open)
- [K-215](K-215-floods-without-alerts-under-faults.md). Under faults, 8 of 20 floods had no alert by their end
- [K-216](K-216-an-early-lease-starts-again.md). An early alert is sent again with a later start (open)
- [A-3412](A-3412-incident-approves-the-prefix.md). Approving a host's incident also dropped its /24
- [K-3002](K-3002-share-fires-for-a-bystander.md). An alert on a share fired for a bystander as traffic moved to a late router
- [K-3044](K-3044-rules-without-early-notices.md). Nothing showed which rules get early notices
- [K-218](K-218-incidents-split-or-join.md). One attack can become two incidents, and two carpets one
- [A-883](A-883-needless-refusal-of-edits.md). Some edits under another owner's route rule got a needless 409
- [A-991](A-991-second-flood-never-fires.md). A flood that followed a larger one never fired
- [A-992](A-992-reroute-to-a-dying-router.md). A router that died just after a reroute raised a bystander
- [A-993](A-993-empty-queries-cut-a-scrape.md). Empty queries cut another query's keys from scrapes
- [A-994](A-994-revision-promised-in-vain.md). A revision was promised that could not come
- [G-101](G-101-label-loses-its-limit.md). A label that left its list lost its limit, while a window still counted it
- [G-102](G-102-retention-shrinks-windows.md). A long retention took the memory of windows
- [G-103](G-103-sign-ons-from-one-address.md). People who signed on together from one address were turned away
- [G-104](G-104-small-flood-hides-a-carpet.md). A small flood on one host hid a large attack on its prefix
- [G-105](G-105-forecast-charged-to-a-quota.md). A forecast was charged to an owner's quota for good
- [G-201](G-201-header-uptime-in-seconds.md). A header's uptime in whole seconds moved bursts over a close
- [G-202](G-202-flows-without-a-direction.md). Flows without a direction counted twice
- [G-203](G-203-no-flow-cache.md). A router without a flow cache was always missing
- [G-204](G-204-subinterfaces-sampled-both-ways.md). A router that sampled subinterfaces both ways was always `missing`
- [G-205](G-205-samples-of-no-known-type.md). Samples of no known type were skipped as "not IP"
- [G-301](G-301-approve-turns-into-withdraw.md). An open Approve dialog turned into Withdraw
- [G-302](G-302-announced-after-mitigate-stopped.md). A route stayed "announced" after `mitigate` had stopped
- [G-303](G-303-mitigated-after-a-withdrawal.md). An incident stayed "mitigated" after its route was withdrawn
- [G-304](G-304-peak-hides-missing-switches.md). An incident's peak did not say that switches were missing
- [G-305](G-305-top-list-claims-too-much.md). A top list claimed more than its bounds showed
- [G-306](G-306-unknown-label-answers-zero.md). A filter on a label that its list lacked answered zero in silence
- [G-307](G-307-csv-differs-from-the-page.md). An answer's CSV file differed from its page
- [G-308](G-308-restored-draft-saved-twice.md). A draft was saved twice after a reload
- [G-309](G-309-edit-restarts-window-unannounced.md). An edit restarted a window without warning, and the plot misdrew its threshold
- [G-310](G-310-plot-hides-edits.md). A plot did not mark an edit
- [G-311](G-311-follow-up-of-the-past.md). Following up a past row asked about the present
- [G-312](G-312-rule-form-offers-follow-ups.md). The form for a rule offered incidents' follow-ups, and changed its choice
- [G-313](G-313-refused-offer-is-silent.md). A refused offer gave no sign, and no offer showed its cost
- [G-321](G-321-peak-floor-is-the-estimate.md). An incident's peak was said to be at least its estimate
- [G-322](G-322-withdrawal-overlooks-an-unconfirmed-route.md). `mitigate withdraw` succeeded while another alert's unconfirmed lease kept the route
- [G-323](G-323-sign-on-fails-with-userinfo.md). A sign-on whose ID token was enough failed with the provider's UserInfo
- [G-324](G-324-mitigated-beyond-the-limit-on-routes.md). An incident was "mitigated" though most of its hosts had been refused a route
- [G-971](G-971-revocation-lowers-a-promised-envelope.md). A revocation in a quiet hour lowered a promised envelope
- [I-877](I-877-fragments-degrade-port-queries.md). A few IPv6 fragments degraded queries on ports at sound routers
- [L-971](L-971-one-faulty-node-stops-all.md). The receipts of one faulty coordinator could stop all the others
- [L-972](L-972-a-switch-that-disagrees-is-a-witness.md). A switch that contradicted a sole voter's clock counted as its witness
- [O-971](O-971-restore-without-revocations.md). A restore without `--dir` revived revoked certificates
- [R-941](R-941-reports-thread-ends-silently.md). An exception ended the `reports` thread, and the process lived on
- [R-942](R-942-restart-forgets-a-second-process.md). Restarted coordinators forgot that two processes had run as one switch
- [R-961](R-961-outdated-report-beats-the-standbys.md). A collector's outdated report is preferred to the other's good one
- [S-932](S-932-paused-switch-gives-up-on-a-list.md). A switch that woke to a large prefix list lost the epochs of its pause
- [S-933](S-933-unused-lists-come-first.md). A restarted switch fetched unused prefix lists before the one that it needed
- [G-231](G-231-stale-rate-before-first-options.md). A stale `sampling_rate` was believed before the router's first options
- [G-232](G-232-port-counted-again-at-a-bundles-member.md). A port that samples itself was counted again at a bundle's member
- [Q-1301](Q-1301-chosen-threshold-above-its-ceiling.md). A chosen threshold passed 0.5% of the traffic where that would have fitted
- [Q-1302](Q-1302-overview-edited-back-and-forth.md). In a busy cluster the overview's queries were edited back and forth
- [M-901](M-901-slow-switch-waits-for-a-dead-home.md). A slow switch's revision comes 30 s late if another switch dies with its home
- [M-902](M-902-standing-merge-omits-a-whole-report.md). A standing merge leaves a whole report to a revision
- [PF-1901](PF-1901-switches-keep-the-first-round-trip.md). A switch ignored a change in the measured round trip
- [PF-1902](PF-1902-a-slow-switch-that-moved-seemed-idle.md). A large slow switch that changed homes was taken to be idle
- [PF-951](PF-951-a-parcels-totals-came-too-soon.md). Behind a gate, a cold epoch degraded over 100 queries inside their envelopes
- [PF-952](PF-952-the-mix-saw-only-what-passed-the-gate.md). A gated switch did not tell admission of a shift in traffic that no query sampled
- [PF-953](PF-953-totals-filled-the-gates-queue.md). The gate's queue held fewer packets than admission counted on
- [PF-954](PF-954-a-short-burst-defeats-the-forecast.md). A short burst on an idle network degrades a capture's shares inside their envelopes
- [PF-955](PF-955-one-count-opens-the-gate-to-a-flood.md). One distinct count can make the gate pass a whole flood
- [PF-956](PF-956-a-captures-price-is-not-its-own.md). A capture's price does not follow its IPv6 traffic or its threads
- [PF-957](PF-957-a-cold-or-flooded-epoch-degrades-a-few.md). A full link's cold or flooded epoch sometimes degrades a few queries inside their envelopes
- [PF-958](PF-958-a-healthy-capture-is-always-slow.md). A healthy capture is always shown as slow
- [PF-959](PF-959-a-thinned-count-overstates-its-traffic.md). A distinct count that is thinned in mid-epoch can overstate its `traffic` many times
- [PF-960](PF-960-a-huge-key-understates-a-counts-traffic.md). A distinct count understates its `traffic` if one key has most of the pairs
- [Q-1401](Q-1401-first-prices-were-noisy.md). A plan that fits was sometimes refused after the switches' first epoch
- [Q-1402](Q-1402-absolute-threshold-on-idle-samples.md). On idle sampled input, no share can be promised
- [Q-1403](Q-1403-statistics-were-not-waited-for.md). A request did not wait for the statistics that it was meant to wait for
- [S-3902](S-3902-pairs-beside-a-port-scan.md). A distinct count's envelope was far below its traffic on a mixture
- [S-3903](S-3903-pairs-beside-busy-hosts.md). Keys that come once were taken to grow as slowly as those that repeat
- [K-3043](K-3043-an-offer-on-a-full-plan.md). An offer on a full plan is refused an epoch later
- [K-3039](K-3039-ranges-admitted-while-idle.md). Ranges that an idle network admitted were degraded
- [K-3040](K-3040-a-short-flood-on-a-low-threshold.md). A sum that gives way first might still be inside its envelope
- [K-3046](K-3046-three-old-leads.md). A query without a window was refused for the windows' memory
- [K-219](K-219-a-very-wide-degraded-bound.md). A degraded sum's bound was 400 times too wide
- [Q-1404](Q-1404-an-unnoticed-flood-is-not-waited-for.md). A request just after the close can miss a flood that no switch noticed
- [Q-1405](Q-1405-statistics-that-had-come-were-not-used.md). A request did not use statistics that had already come
- [Q-1701](Q-1701-offer-at-the-edge-of-the-links.md). An offered threshold was refused a moment later
- [Y-1](Y-1-ready-before-its-history.md). A coordinator was ready before it had copied its history
- [PF-1903](PF-1903-the-lead-goes-back-and-forth-in-an-excluded-site.md). Two coordinators of an excluded site pass the lead back and forth
- [Y-2](Y-2-overview-without-series.md). An overview that was turned on before series existed showed nothing
- [Y-3](Y-3-a-full-budget-blamed-on-samples.md). A full budget was blamed on routers' samples
- [Y-4](Y-4-late-answers-while-history-is-copied.md). Answers were late while a coordinator copied 10 GB of history
- [Y-5](Y-5-a-refused-apply-changed-the-rest.md). A refused `apply` changed everything else
- [Y-6](Y-6-a-flood-filed-under-a-port.md). A customer's flood was filed under an unrelated incident of a port
- [Y-7](Y-7-the-compose-example-was-refused.md). The routers' file that comes with Compose was refused
- [Y-8](Y-8-a-preview-accepted-a-list-without-room.md). An upload's preview accepted a list for which there was no room
- [Y-9](Y-9-apply-refused-files-that-fit.md). `apply` refused files that fit in their own order
- [Y-10](Y-10-an-empty-file-pruned-every-query.md). An empty file pruned every query
- [M-1801](M-1801-a-returning-node-merges-without-a-switch.md). A coordinator that has just returned merges without a healthy switch
- [SC-1](SC-1-twenty-thousand-switches-are-late-at-a-sites-loss.md). 20,000 switches are late at a site's loss
- [SC-2](SC-2-a-hundred-thousand-switches-miss-the-deadline.md). 100,000 switches miss the deadline
- [K-2021](K-2021-large-epochs-do-not-wait-for-copies.md). With an aggregator away, a second failure could lose a report that a revision needed (open for costly epochs)
- [K-3051](K-3051-the-campaign-checked-no-window.md). The campaign's run of windows checked nothing
- [K-3055](K-3055-the-readme-hid-open-bugs.md), [K-3056](K-3056-the-guarantees-claimed-too-much.md), [K-3057](K-3057-figures-of-an-earlier-commit.md). The README and the guarantees hid open bugs

## Restores, disks and destinations, found at `eb42b7bc`

- [O-4306](O-4306-unreadable-disks-make-switches-drop-reports.md). Two disks that could not be read made the switches drop their reports
- [O-4304](O-4304-restore-beside-a-list-drops-limits.md). A restore beside a list of the same name dropped the customers' limits
- [O-4303](O-4303-join-deletes-saved-reports.md). Changing the voters deleted reports that the coordinators had saved
- [O-4301](O-4301-history-of-another-query.md). `restore-history` gave one query the series of another
- [O-4302](O-4302-backup-does-not-wait-for-a-damaged-step.md). After one bad bit, a backup lacked a step that other coordinators had
- [O-4305](O-4305-bad-sector-keeps-a-coordinator-unready.md). One bad sector under `history/` kept a coordinator unready for good
- [C-4210](C-4210-other-body-and-null-name.md). Another body with a used key got 201, and a null name erased `NAMED`
- [C-4208](C-4208-a-destination-of-another-kind-loses-alerts.md). Setting a destination to another kind loses alerts

## Backlogs, found at `eb42b7bc` and since

- [F-3501](F-3501-resends-fill-the-pool.md). Resent epochs filled the pool, and current answers lacked healthy switches (open on busy cores)
- [F-3502](F-3502-cut-beside-a-dead-switch.md). One cut of 27 s lost a busy switch's epochs while another switch was dead
- [F-3503](F-3503-full-disk-loses-reports.md). A full disk at the coordinators lost reports
- [F-3504](F-3504-long-outage-loses-reports.md). An outage of three minutes lost most of its reports
- [F-3505](F-3505-returned-coordinator-gets-no-switches.md). A coordinator that returned never got its switches back
- [R-3101](R-3101-second-cut.md). A second short cut, or a pause, lost the backlog of the first
- [R-3102](R-3102-cut-with-exports.md). One cut of under 30 s lost epochs of routers that export flows
- [R-3103](R-3103-site-flickers.md). A site that was back for a second lost the earlier part of its cut
- [R-3104](R-3104-site-cut-with-exports.md). A site's cut lost the minute before it, for routers that export flows
- [L-3705](L-3705-slow-voters-drop-reports.md). While most voters' clocks were over 30 s slow, every report was acknowledged and dropped
- [L-3706](L-3706-suspended-voters-drop-reports.md). After a suspension, coordinators acknowledged reports and dropped them
- [L-3702](L-3702-outage-outlasts-the-retention.md). An outage that was longer than the retention lost waiting reports
- [K-3037](K-3037-wait-after-a-duplicate.md). After a second process under its id ends, a switch's reports wait 30 s (open)
- [R-851](R-851-late-report-in-no-revision.md). Once, a late report was in no revision
- [K-3015](K-3015-long-cut.md). A cut of over 40 s lost all but its last 40 s (open beyond ten minutes, or 90 s with a series)
- [PF-4101](PF-4101-dead-switch-beside-a-dead-coordinator.md). A switch that died while a coordinator was down stopped every series for ten minutes
- [V-3001](V-3001-backlog-at-full-size.md). At full size, a backlog is worked off too slowly, and can lose reports (open)
- [V-3003](V-3003-revisions-degraded-by-dropped-reports.md). Coordinators drop reports that a revision needs (open)
- [V-3004](V-3004-slow-return-after-a-power-cut.md). After all coordinators restart, a large fleet's answers are late and lack switches (open)
- [V-3005](V-3005-a-cold-clusters-first-answers.md). A cold cluster's first answers have a fifth of the switches, and one is late (open)
- [V-3007](V-3007-submissions-take-seconds.md). Submissions got no reply within the client's 30 s
- [V-3008](V-3008-the-mix-one-by-one.md). Submitting 500 queries one by one takes over 27 s (open)
- [R-4402](R-4402-restart-beside-a-dead-switch-and-coordinator.md). A restart beside a long-dead switch and a dead coordinator stopped every series for ten minutes
- [PF-4102](PF-4102-cancelled-windows-fill-the-heap.md). While epochs stayed open, cancelled windows filled the heap
- [K-3001](K-3001-a-restart-loses-undelivered-reports.md). A switch's restart lost the reports that it had not delivered
- [R-4401](R-4401-a-restart-looks-like-a-duplicate.md). Beside coordinators of 0.2.0, a restarted switch was taken for a duplicate
- [R-4403](R-4403-restarted-duplicates-are-counted.md). Two processes of one switch restarted in an outage, and one's half of the traffic counted as the whole
- [R-4404](R-4404-an-old-leader-finishes-owed-epochs.md). In a rolling upgrade, an old leader finishes the epochs that a switch owes to an upgraded home
- [K-3031](K-3031-a-slow-merge-moves-the-cutoff.md). After a slow large merge, the cutoff came early for a minute
- [V-5201](V-5201-a-query-begun-after-a-power-cut.md). A query that began just after all coordinators restarted lacked connected switches for good
- [V-3006](V-3006-one-slow-machine-delays-every-answer.md). One slow machine added about 700 ms to every wait
- [S-4901](S-4901-a-slow-participant-holds-up-the-merge.md). A participant with slow workers cost a first answer most of its switches
- [S-4902](S-4902-a-return-restarts-a-resend.md). A switch that moved back to its home sent a late epoch again from its start
- [S-4903](S-4903-a-cut-off-leader-raises-its-term.md). A leader whose site was cut off handed the lead to its neighbour
- [R-5301](R-5301-a-new-leader-gave-up-a-cut-off-switch.md). A follower that had missed the start of a switch's cut gave up its reports as the leader
- [O-5501](O-5501-old-switches-never-moved-back.md). In a rolling upgrade, switches of 0.2.0 never returned to a restarted coordinator
- [O-5503](O-5503-an-upgrade-lost-old-switches-backlogs.md). In a half-upgraded fleet, an outage lost the backlogs of the switches of 0.2.0
- [R-5302](R-5302-a-restart-held-series-for-a-dead-switch.md). Beside a long-dead switch, a restart held every series for another 100 s
- [H-5701](H-5701-encrypting-a-credential-overwrote-a-url.md). Encrypting a credential overwrote a URL with the same text
- [H-5702](H-5702-rotate-through-a-link.md). Through a symbolic link, `cert rotate` left the old key in the deployed folder
- [H-5703](H-5703-old-revisions-fired-no-alert.md). After a long silence, a rule with `--for` never fired for floods that the revisions showed
