# Earlier names

The code and its documents once had a private vocabulary, which has been replaced by the field's usual terms. Older entries of the journal,
and commit messages, still use it. This page translates. [The glossary](../docs/glossary.md) has the terms that remain.

## On a switch

| earlier | now, or what it meant |
| --- | --- |
| gate | the sampling threshold of a sum: a record lighter than it is counted with a probability in proportion to its weight |
| floor | the sampling threshold that is applied to small counts when they are evicted |
| credit | a switch's error budget for a sum |
| loan, lending | the transfer of error budget from light switches to busy ones |
| sieve, pour, depth | the count-min filter for light keys; to absorb a count in it; the most that a key can lose there |
| sweep, sift | an eviction pass over the table of sums; to evict |
| tally, `Deferral` | the flow cache; pre-aggregation in it |
| advance | the early flush of sums, shortly before the close |
| coarsen | degrade: accept a wider bound to stay within a budget |
| claim, entitlement | a measurement's fair share of counters or uplink |
| `Outlook` | a switch's estimate of the whole network's traffic |
| census, forecast | a switch's traffic statistics for an epoch; those extrapolated from its first moments |
| pack | a compressed batch of sampled pairs |
| abstain | to declare that an epoch was not seen whole, and so be missing from it |
| `Cadence`, `Timetable` | the schedules for reading input and for reporting |

## On a coordinator

| earlier | now, or what it meant |
| --- | --- |
| merger, shard | in the relay design: a coordinator that merged some measurements; those measurements |
| vouch | to send the plan watermark, which says that the plan is complete through an epoch |
| settled | finalized: an epoch that accepts no more reports |
| late credit | the allowance of bytes for backfilling late frames |
| ration | in the relay design: backpressure on each switch's bytes. In admission: the cap on a distinct count's part of an uplink |
| `Haste`, hush, `Custody` | in the relay design: an estimate of the latest safe start of a merge; a pause in forwarding; a frame's pending replication |
| strained, crowded, pressed, short | in the relay design: states of overload |
| survey, study | admission's snapshot of recent traffic; a refresh of it |
| `Effort`, `Fit`, booking | admission's model of a switch's processor; its check against the budgets; a reservation |
| ledger, book, `Clerk` | the replicated state machine; one part of it; what submits commands to it |
| `Loyalty`, `Pulse`, lane | election backoff; the leader's heartbeats; one of the log's connections |
| witness, promise, era | in recovery: a peer that saw a coordinator stop; the log position that it may have acknowledged; the number of the log's history |

In the lab, `Rivals` is `SideBySideRun`, and the policies `no-lending` and `no-advance` are `no-budget-transfer` and `no-early-flush`.

*Mend* means fix, and *dear* means expensive.
