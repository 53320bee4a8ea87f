# Journal

Each file records one design decision. It opens with the outcome, and then gives the problem, every option that was tried with its numbers,
what failed, and our wrong guesses. [The design](../docs/design.md) is the short version, and [the results](../docs/performance.md) have the current figures.

Entries describe the code as it was at the commits that they name. Older ones use [earlier names](earlier-names.md) for some classes and ideas.
`wide`, `kestrel`, `dense` and "the mix" are [the benchmark's workloads](../docs/reference/workloads.md).

## Bugs

[bugs/](bugs/) has one file for each bug that was known at `71beb445` or has been found since: how it showed, its cause, its fix, its test and what the fix cost. Those that are still open say so under
their titles, and are in [the known issues](../docs/known-issues.md). An id's letters name the area: L the log, I input, R reports and the merge, S the switch, Q admission and the clients,
A the API and alerts, PF promises under faults, and K what the documents had admitted.

## Counting on a switch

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

## Admission

- [Admission, refitted](admission-refit.md)
- [Batches: many queries, one log entry](batches.md)
- [What admission reserves, and how much of the mix fits](admission-cost-model.md)
- [Admission decides on fresh statistics, and quickly](admission-decisions.md)
- [Why first envelopes were too low](envelope-coverage.md)
- [What admission got wrong in a storm, and what it costs to run](admission-in-a-storm.md)

## Merging and publishing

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

## The replicated log

- [The log's transport](log-transport.md), against Ratis's own
- [Elections and hand-overs](log-elections.md)
- [Recovery with fixed seats, runs and a mark in memory](recovery-with-seats.md), and [the design that it replaced](log-recovery.md)
- [A forced start, a restore or a resize makes a new cluster](new-clusters.md)
- [Time needs two witnesses](cluster-time.md)
- [A full disk costs time](full-disks.md)
- [The replicated state: time, repeats, retention and lost histories](replicated-state.md)

## Real input, and attackers

- [Revisions wait up to 90 s for flow exports](late-exports.md)
- [How many routers one process carries](many-routers.md)
- [Epochs from live exports](live-exports.md)
- [Answers from routers' packet samples](sampled-input.md)
- [The switch's own capture](own-capture.md), and [one path for each pipe](one-path-for-each-pipe.md)
- [Facts about a router are stated or proven](router-facts.md)
- [Counted losses in the bound](counted-losses.md), and [sampling rates counted apart](sampling-rates-apart.md)
- [sFlow against its own numbers and counters](sflow-checks.md)
- [Stolen keys, floods and switches that lie](hostile-input.md)

## For operators

- [One user's load and another's answers](isolation-between-users.md)
- [Secrets in alert destinations](secrets-in-destinations.md)
- [Customers by name: prefix lists, devices and interfaces](prefix-lists.md)
- [One validator for two forms of a query](query-language.md)
- [The console: 500 live queries in one tab](console.md)
- [Alerts: from stored answers to a BGP route](alerts.md)
- [Editing a standing query](query-edits.md)
- [A route matches only what its query counted](routes-match-the-query.md)
- [Alerts that catch up](alerts-catch-up.md)
- [A console that says what it knows](console-says-what-it-knows.md)

## The lab and the code

- [Generated traffic, an exact oracle and a fair rival](benchmark-method.md)
- [Recorded loads: the whole fleet on one machine](recorded-loads.md)
- [The simulation, and what it found](simulation.md)
- [Fault tests: a record from outside](fault-tests.md)
- [Modules, tiers of tests and static checks](code-layout.md)
- [Java 25, and CI in lanes](test-lanes.md)
- [The field's words, and a recipe that was tried](plain-names.md)

## Records of runs

[runs/](runs/README.md) keeps the fault campaigns, benchmarks and reviews, including those that failed.
