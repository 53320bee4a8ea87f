# Journal

Each file records one design decision: the problem, every option that was tried with its numbers, what failed, and our wrong guesses.

## Ten entries to read first

1. [Error as a budget](error-as-a-budget.md). How much may each switch leave out? It earns error in proportion to its own traffic, so the errors add up to the bound wherever traffic enters.
2. [Token buckets](token-buckets.md). Hundreds of sums fit in 64,000 counters because small keys take no table entry.
3. [What a distinct count costs](distinct-counts.md). Pairs are sampled by a shared hash, sorted and packed into under 30 bits each, to fit in 2 Mbps.
4. [Store, then ask](store-then-ask.md). Relaying every report missed the deadline in a storm, so only sketches and heavy keys cross between coordinators.
5. [The deadline at any load](deadline.md). What happens when a merge is late or a link is full.
6. [What admission reserves](admission-cost-model.md). A query is priced at the most expensive traffic inside its envelope.
7. [Recovery with fixed seats](recovery-with-seats.md). A voter that may have forgotten something does not vote until it has caught up.
8. [Stated facts about flows](stated-facts-about-flows.md). Guessing a router's settings gave wrong answers, so they are stated, and exports can only refute them.
9. [Fault tests](fault-tests.md). Clients record what they see while nodes fail, and a checker holds that record to each promise.
10. [Where the time goes](where-the-time-goes.md). The wait of 4,000 real switches in three sites, phase by phase.

The sections below list every entry. Entries describe the code as it was at the commits that they name, and older ones use [earlier names](earlier-names.md) for some classes and ideas. `wide`, `kestrel`, `dense` and "the mix" are [the benchmark's workloads](../docs/reference/workloads.md).
[The design](../docs/design.md) is the short version, and [the results](../docs/performance.md) have the current figures.

## Counting on a switch

- [Digests from XDP](digests-from-xdp.md)
- [Ranges of prefixes](ranges-of-prefixes.md)
- [The gate and its queue](the-gate.md)
- [Confining a flood to the queries that it matches](confining-a-flood.md)
- [Why fewer answers were `ok` in a storm](ok-in-a-storm.md)
- [Looking keys up on any thread](looking-up-on-any-thread.md)
- [Prompt seals in a storm](prompt-seals.md)
- [Token buckets in place of count-min cells](token-buckets.md)
- [The start of an epoch on a full link](epoch-start.md)
- [Vector loops](vector-loops.md)
- [Dividing packets among threads](dividing-packets-among-threads.md)
- [Pairs that were sent only to be discarded](pair-bands.md)
- [Pairs that are cheap to decode, in fewer bits](pair-decoding.md)
- [What the coordinators' re-tuning gains](what-tuning-gains.md)
- [Error as a budget that switches earn](error-as-a-budget.md), and how it compares with simpler policies
- [Light keys: a count-min filter, or sampling](light-keys.md)
- [What a distinct count costs the uplink](distinct-counts.md)
- [What a switch gives up when it is overloaded](overload-at-the-switch.md)
- [The packet path](packet-path.md)
- [Less to do just after the close](early-flush.md)
- [A switch in a small process that starts warm](switch-process.md)
- [A switch in a process of its own, and a cold cluster's first epoch](a-switch-by-itself.md)
- [A spool on disk behind the send buffer](spool.md)

## Admission

- [The first epoch of a cold cluster](the-first-epoch.md)
- [Shares of samples over a window](shares-over-windows.md)
- [Pricing the epoch's start as it really is](pricing-the-start.md)
- [Submissions that do not wait, and coordinators that stand by](submissions-do-not-wait.md)
- [Why churn wore 497 queries down to 477](churn-and-storms.md)
- [The standard mix on full links](the-mix-on-full-links.md)
- [The last four queries on `wide` and `kestrel`](the-last-four-queries.md)
- [Admission, refitted](admission-refit.md)
- [Batches: many queries, one log entry](batches.md)
- [What admission reserves, and how much of the mix fits](admission-cost-model.md)
- [Admission decides on fresh statistics, and quickly](admission-decisions.md)
- [Why first envelopes were too low](envelope-coverage.md)
- [What admission got wrong in a storm, and what it costs to run](admission-in-a-storm.md)
- [Three ways in which a storm shut cheap queries out](room-for-cheap-queries.md)
- [Where a submission waits](where-a-submission-waits.md)
- [Chosen thresholds, ranks and totals](chosen-thresholds.md)

## Merging and publishing

- [Where the time goes](where-the-time-goes.md)
- [One schedule for an epoch](one-schedule.md)
- [Why answers stayed late after failures in a storm](storms-and-failures.md)
- [A switch that moves in the close](moved-switches.md)
- [The wait in three rough sites](the-wait-in-three-rough-sites.md)
- [Many sites](many-sites.md)
- [A busy coordinator is no narrow link](false-pacing.md)
- [The coordinators' time that touches no row](coordinator-cpu.md)
- [The short merge](short-merge.md)
- [Answers from first messages](answers-from-first-messages.md), which were simulated and not built
- [Sites in the product](sites.md)
- [Warm links between sites](warm-links.md)
- [Coupons that leave before the close](sets-ahead.md)
- [Round trips of up to 300 ms](long-round-trips.md)
- [Not waiting for slow switches](slow-switches.md)
- [Revisions that build on the first merge](cheap-revisions.md)
- [Hot twins, or lazy copies](twins-or-lazy-copies.md)
- [One change of the view for one pause](one-change-for-a-pause.md)
- [Suspicion only chooses a merge's participants](suspicion.md)
- [What a merge costs, and what lowered it](merge-cost.md)
- [Copying only what a switch cannot send again](lazy-spare-copies.md)
- [When an epoch is finished](finished-epochs.md)
- [Reports are owed until an answer has them](owed-reports.md)
- [An open epoch waits on the disk](open-epochs-on-disk.md)
- [What paces a backlog](pace-of-a-backlog.md)
- [Cold aggregators](cold-aggregators.md)
- [What grew with the fleet](twenty-thousand-switches.md)
- [Sliding windows](sliding-windows.md)
- [Merging ahead of the close](merge-ahead.md)
- [Fewer messages](fewer-messages.md)
- [What a failover may cost](failover.md)
- [The states of load](states-of-load.md)
- [Voters apart from aggregators](roles.md)
- [An ahead-of-time cache for coordinators](aot-cache.md)
- [Store, then ask: a report path that survives a storm](store-then-ask.md)
- [A merge in shards: partition by key while decoding](sharded-merge.md)
- [A failover on a full uplink](failover-on-a-full-uplink.md), and a storm that begins in an outage
- [A cutoff for each epoch](cutoff.md)
- [The deadline at any load](deadline.md): the last resort, and pacing a full link
- The design that it replaced: [merging in the relay](relay-merge.md), and [its overloads](relay-overload.md)
- [A query saved at the last moment](plan-delivery.md)
- [From the merge to the client](answer-delivery.md)
- [The roster: deciding once which absent switches are awaited](switch-roster.md)
- [A thread that fails ends its process](failed-threads.md)

## The replicated log

- [The log's transport](log-transport.md), against Ratis's own
- [Elections and hand-overs](log-elections.md)
- [Recovery with fixed seats, runs and a mark in memory](recovery-with-seats.md), and [the design that it replaced](log-recovery.md)
- [A forced start, a restore or a resize makes a new cluster](new-clusters.md)
- [Starting a cluster on slow disks](starting-on-slow-disks.md)
- [Time needs two witnesses](cluster-time.md)
- [Authenticated receipts, and no log that vouches for itself](authenticated-receipts.md)
- [A full disk costs time](full-disks.md)
- [The replicated state: time, repeats, retention and lost histories](replicated-state.md)

## Real input, and attackers

- [The path of an exported record](intake-path.md)
- [A standby collector](standby-collectors.md)
- [What each input costs](input-speed.md)
- [Revisions wait up to 90 s for flow exports](late-exports.md)
- [How many routers one process carries](many-routers.md)
- [Epochs from live exports](live-exports.md)
- [Answers from routers' packet samples](sampled-input.md)
- [The switch's own capture](own-capture.md), and [one path for each pipe](one-path-for-each-pipe.md)
- [Facts about a router are stated or proven](router-facts.md)
- [Counted losses in the bound](counted-losses.md), and [sampling rates counted apart](sampling-rates-apart.md)
- [sFlow against its own numbers and counters](sflow-checks.md)
- [Stated facts about flows](stated-facts-about-flows.md)
- [Which records a sampling rate covers](scopes-of-rates.md)
- [Samples are placed by their ports, and the core is listed](sflow-directions-and-edges.md)
- [A live pipe takes only Highwater's own capture](only-our-capture-in-a-pipe.md)
- [Stolen keys, floods and switches that lie](hostile-input.md)
- [Signed revocations](signed-revocations.md)

## For operators

- [Rules, destinations and lists in files](kept-in-files.md)
- [Series](history.md)
- [A threshold for each customer, and top N](thresholds-by-label.md)
- [AS numbers, the output interface and negation](routing-fields-and-negation.md)
- [Early notices](early-notices.md)
- [One attack is one incident](incidents.md)
- [Approving and withdrawing routes](deciding-on-routes.md)
- [Upgrades, renewals and new routers, without going blind](rolling-changes.md)
- [Sign-on gives an ordinary token](sign-on.md)
- [One user's load and another's answers](isolation-between-users.md)
- [Secrets in alert destinations](secrets-in-destinations.md)
- [Customers by name: prefix lists, devices and interfaces](prefix-lists.md)
- [One validator for two forms of a query](query-language.md)
- [The console: 500 live queries in one tab](console.md)
- [Alerts: from stored answers to a BGP route](alerts.md)
- [Editing a standing query](query-edits.md)
- [A route matches only what its query counted](routes-match-the-query.md)
- [Alerts that catch up](alerts-catch-up.md)
- [Shares of the whole network](shares-of-the-whole-network.md)
- [A console that says what it knows](console-says-what-it-knows.md)
- [The overview](overview.md)
- [Live views: every key of the last minute](live-views.md)
- [Queued alerts](queued-alerts.md)
- [Safe rules for routes](safe-route-rules.md)
- [Evidence for routes wider than a host](evidence-for-wide-routes.md)
- [Changing a rule, and what it depends on](changing-rules.md)
- [A route is announced only while its speaker confirms it](confirmed-routes.md)

## The lab and the code

- [Small clusters on a host that withholds time](short-of-processors.md)
- [Generated traffic, an exact oracle and a fair rival](benchmark-method.md)
- [Recorded loads: the whole fleet on one machine](recorded-loads.md)
- [Sites in the lab](sites-in-the-lab.md)
- [A recorded fleet as rough as a real one](rough-fleet.md)
- [One checker of promises](one-checker.md)
- [The simulation, and what it found](simulation.md)
- [Fault tests: a record from outside](fault-tests.md)
- [Testing with an unhealthy fleet](unhealthy-fleet.md)
- [Modules, tiers of tests and static checks](code-layout.md)
- [Java 25, and CI in lanes](test-lanes.md)
- [The field's words, and a recipe that was tried](plain-names.md)

## Bugs and runs

- [Bugs](bugs/README.md) has one file for each bug that was known at `71beb445` or has been found since.
- [Unreproduced faults](unreproduced-faults.md) are leads from the record, with no test.
- [Runs](runs/README.md) has the benchmarks, fault tests and reviews, including those that failed. [Toward the targets](runs/toward-the-targets.md) says which targets are met and missed.
