# The promises, checked again after the last fix

Someone who wrote none of the system listed its promises afresh, from the contract, the README and `docs/`, held that list against
`lab check`, and ran [the fault campaign](fault-tests.md) once: `sudo lab/campaign DIR 9 101 9` at **74932ab**.

**In 351 faults nothing was lost, changed, counted twice, outside its bound or late, and no answer was degraded inside its envelope.
But only four of the nine runs passed.** Healthy switches missed revision 0 in four epochs, and a revision came late in three. One new query
began with empty answers, and one 422 did not name its budget.

## The run

- The seeds are those of the round before. No run was repeated, and no limit changed. Each run had all 39 kinds of fault.
- `wide` is the campaign's scaled one: 25 switches at a quarter of the load, not 4,000.
- It had 28 cores of a 32-core AMD EPYC VM shared with other work. The load average was 54, against 29 in the round before. It was about 130 in the first
  minute of faults, when the first three failures below happened.
- Commits after 74932ab were not checked.

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` |
| --- | --- | --- | --- | ---: | ---: | --- |
| 101 | 3 | `wide`, load 0.25 | 645 of 1,267 | 37,069 | 2,527 | passed |
| 102 | 5 | `wide`, load 0.25 | 657 of 1,272 | 38,671 | 2,445 | passed |
| 103 | 3 | `demo` | 898 of 1,279 | 57,386 | 2,539 | **failed**: `CONTRIBUTORS`, `LATE_REPORTS` |
| 104 | 5 | `demo` | 884 of 1,249 | 58,229 | 2,630 | passed |
| 105 | 3 | `demo`, load 0.5 | 994 of 1,246 | 59,200 | 2,306 | passed |
| 106 | 5 | `demo`, load 0.5 | 926 of 1,235 | 58,964 | 2,502 | **failed**: `CONTRIBUTORS` |
| 107 | 3 | `wide`, load 0.25 | 615 of 1,267 | 37,081 | 2,649 | **failed**: `EXPLAINED` |
| 108 | 5 | `wide`, load 0.25 | 564 of 1,247 | 32,276 | 2,482 | **failed**: `LATE_REPORTS` |
| 109 | 3 | `demo` | 854 of 1,230 | 56,164 | 2,956 | **failed**: `CONTRIBUTORS`, `NEW_QUERY` |

The longest wait in ms at a coordinator that owed the deadline. Each fault was caused nine times, and an epoch counts for
every fault that touches it. Nobody owes the deadline without a majority: such epochs were read up to 66 s after their close.

| fault | wait | fault | wait | fault | wait | fault | wait |
| --- | ---: | --- | ---: | --- | ---: | --- | ---: |
| kill-leader | 682 | flapping | 1,396 | corrupt-disk | 1,946 | slow-link | 2,475 |
| lost-acks | 746 | cut-inbound | 1,410 | clock-200ms | 2,032 | cut-minority | 2,482 |
| clock-10s | 822 | cut-leader | 1,418 | cut-one-link | 2,087 | switch-clock-200ms | 2,502 |
| empty-disk | 1,005 | pause-leader | 1,431 | pause-two | 2,308 | no fault | 2,527 |
| cut-peers | 1,103 | pause-briefly | 1,449 | pause-third | 2,313 | loss | 2,539 |
| kill-follower | 1,108 | kill-switch | 1,567 | empty-disk-while-away | 2,315 | cut-third | 2,630 |
| pause-minute | 1,161 | cut-home | 1,623 | pause-follower | 2,335 | switch-clock-10s | 2,649 |
| old-disk-while-away | 1,241 | stalled-disk | 1,735 | no-majority-minute | 2,438 | kill-all | 2,685 |
| full-disk | 1,326 | kill-third | 1,853 | kill-two | 2,459 | old-disk | 2,685 |
| cut-outbound | 1,367 | switch-loss | 1,878 | pause-switch | 2,472 | torn-write | 2,956 |

## What is promised, and what was found

| promise | check | broken | of |
| --- | --- | ---: | ---: |
| An acknowledged query or cancel survives, and is in every list | `QUERY_KEPT` | 0 | 1,908,713 |
| An answer for every epoch of its life and no other, with no gap after an outage | `EVERY_EPOCH`; `LIFETIME` | 0 | 435,040; 555,614 |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past, and the same on a retry | `FIRST_EPOCH`; `LAST_EPOCH` | 0 | 7,037; 13,632 |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE`; `READABLE` | 0 | 4,189; 110,466 |
| Without a majority: no answer, no `/readyz` 200, no comment line | `NO_MAJORITY` | 0 | 86,309 |
| When it returns, overdue answers wait at most 10 s for the backlog; the check adds the usual 3 | `OVERDUE` | 0 | 251 |
| Never read before the close, or before its own `published_at_ms` | `NOT_EARLY`; `PUBLISHED_AT` | 0 | 555,614; 555,614 |
| No revision changes or differs; each is a strict superset | `FINAL`; `REVISIONS` | 0 | 823,798; 120,574 |
| No false 404; a stream resumes anywhere with no gap or repeat, for a slow reader too | `NO_FALSE_404`; `STREAM` | 0 | 303,385; 555,702 |
| A healthy switch is in revision 0, through one failure | `CONTRIBUTORS` | **4** | 1,128 |
| And through two of five | `TWO_DOWN` | 0 | 42 |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` | **3** | 1,062 |
| A new query reaches the switches with its 201, whatever fails afterwards | `NEW_QUERY` | **1** | 6,926 |
| The three clauses of the bound, over exactly the contributors, in every revision | `BOUND` | 0 | 555,614 |
| `missing`, `threshold`, `status`, `late`, the order of keys and the widths agree | `FORM` | 0 | 555,614 |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`; `WHOLE_EPOCHS`; `IDEMPOTENT` | 0 | 414,520; 22; 1,908,389 |
| `ok`, in epochs with no storm and a majority throughout | `OK`; `OK_TWO_DOWN` | 0 | 754; 32 |
| Never degraded inside its own envelope, in storms and outages too, whichever switches are missing. 3,185 were degraded, all outside theirs | `ENVELOPE` | 0 | 555,614 |
| A 201 states the envelope and a 422 the budget; `degraded` only for a wider bound, with a figure | `EXPLAINED` | **1** | 21,190 |
| A refused query is never saved | `REFUSAL` | 0 | 1,569,757 |
| 64,000 counters and 2 Mbps | `BUDGETS` | 0 | 3,681 |
| A coordinator starts from any disk, and no process ends by itself. The slowest took 8.7 s | `RECOVERY` | 0 | 431 |
| 401 without a token; errors are problem documents; a 400 names its field | `REPLIES` | 0 | 501,883 |
| A comment line every 250 ms; the check allows 1 s | `HEARTBEAT` | 0 | 304 |

`OVERDUE`, `PUBLISHED_AT` and `NEW_QUERY` were added before this run. On three older records `NEW_QUERY` finds the known
[failures of plan delivery](plan-delivery.md), and one more that an outage had excused.

## What failed

The causes are inferred from the records, the logs and the code. None was reproduced. Times are from the epoch's close, and epochs are given by their last three digits.

### Healthy switches missed revision 0

All of them were in a revision within 6 s.

| seed, epoch | fault | what | likely cause |
| --- | --- | --- | --- |
| 109, 990 | A coordinator killed at 316 ms, in a storm | 145 of 493 answers lacked exactly the dead home's 8 switches. They were proposed from 2,393 ms, just after rank 1's cutoff. Whole answers were being proposed until 2,634 | `Occasions.leavesToRival` lets an idle coordinator overtake a peer that is merging, even if that peer has more switches. The rule is old, and matters when merges are slow |
| 103, 993 | One coordinator losing packets, in a storm | 58 of 487 lacked 13 switches, at 2,497 ms, which is rank 2's cutoff | The same, or the peers' heartbeats were too old to be believed |
| 109, 993 | A slow link, in that storm | 247 of 488 lacked two switches, at 1,990 ms. The usual cutoff is 2,206, and whole answers began at 2,167 | `Haste` still went by the slow epoch 990, and stopped waiting too soon |
| 106, 131 | A follower paused at the close, with no storm | 281 of 303 lacked one or two switches | Another coordinator had woken from a pause of 4.3 s, 5.6 s before. It seems to have taken its own standstill for crowded links (`Outbox.fullForMs`): it gave the follower up only at 2,273 ms, where the others had by 787. So it also cut off at 2 s, and stopped forwarding while it alone had the switch |

The last two come from [the remedies for overload](overload-costs-contributors.md), which are new since the round before.

### Revisions came late

A third of the switches were held for about 10 s, just before or at the start of a storm, and one of them was slow to catch up.

| seed, epoch | fault | last revision | over what the check allows |
| --- | --- | ---: | ---: |
| 103, 012 | `cut-third` | 25.7 s | 0.9 s |
| 108, 110 and 111 | `pause-third` | 25.7 and 21.3 s | 1.8 and 1.3 s |

In both, the switch's backlog seems to have drained only once the storm was over. That is [the price](inside-the-envelope.md#one-rule-for-who-is-coarsened) of coarsening nothing inside its envelope:
late epochs get only what is left of the uplink. Seed 108 had failed so before, and its mend was no cure. The contract counts 10 s from a report's
arrival, which a client cannot see. So what was missed may be only the check's 10 s for the switch to send.

### A query began with four `no_data` answers

In seed 109, q-601 entered the log 3 ms before the majority was lost. Its client got no reply, and a 201 on a retry 23 s later, with a `first_epoch` that was 18 s past.
No switch had heard of it in the outage. [The guarantees](../docs/guarantees.md#2-on-time-and-final) allow for this. `NEW_QUERY` dates a query by its 201, so it does not, and was left as it is.

### A 422 without its budget

In seed 107 a refusal's reply was lost, and the retry was told only that the query "did not fit when it was sent with this Idempotency-Key". The ledger keeps a refused key, but not why.
[The API's reference](../docs/reference/api.md#submitting) says that a 422 names the budget; the contract does not ask for it.

### Allowed, but worth knowing

In 81 other epochs, all in or next to a loss of the majority, healthy switches were missing even from the last revision. 64 were at outages of a minute, and lacked up to 8 of the 25.
17 were at outages of 15 s in which a disk was lost or rolled back, and lacked up to three. That is what a send buffer of 2.5 MB would do to the busiest.

## What `lab check` does not check

| promise | what there is instead |
| --- | --- |
| `ok` without a third of a large fleet | `MissingSwitchesTest` and `lab study envelope`. With 25 switches each stands alone, so the campaign does not run that code |
| Overload costs contributors, not the deadline | `lab/overload`, `FullLinksTest`, and [measurements](overload-costs-contributors.md) that show misses |
| A request waits for a whole survey; nothing is overbooked by verdicts at once | `CoverageTest`, `AdmissionIT` and unit tests |
| A 422 is final for its key; an offer fits; a reused key is a 409 | Unit tests. The clients never repeat a refusal that they saw |
| A failover resends only what was not acknowledged; the order of an outbox; the protocol's timers | Unit tests and the simulation. A client sees only the effects |
| Budgets on the wire, with resends; the 2.5 MB send buffer | Only the switches' own meters are read |
| A late report's 10 s, from its arrival, and after an outage | A client cannot see arrivals, so the switch gets 10 s more, and outages are excused. The simulation times it, through one failure |
| An hour's retention, or less on a full disk, then 410 | Runs are shorter. Unit tests of the ledger, the store and the API |
| `delta` of one in a million | [The proof](../docs/accuracy.md). No run is long enough |
| Alerts arrive at least once, in order | `AlertsIT`, through a leader's death |
| Roles, quotas, revocations and the audit log | `AccessTest`, `SwitchPortIT`; without faults |
| Changes of membership, a forced start, backups | `MembershipIT`, `RunbookIT`; without load |
| Streams narrowed by `query`; excerpts; `connected`; clock offsets are shown | Not under faults |
| pcap, IPFIX and live exports are read as stated | The traffic module's tests. Chaos uses generated traffic |
| Loss of power; 4,000 switches | Not on one machine. [The runs on separate machines](faults-on-separate-machines.md) have both |

## Earlier rounds

Each was run once, by someone who had not written the system. In none was anything lost, changed, counted twice, outside its bound or late.
This file has their whole account at 74932ab.

| commit | faults | load average | runs passed | longest wait, ms | what failed | mended in |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 74a5a3e | 96 | 40 to 105 | 0 of 8 | 2,586 | `OK` 30 times, mostly after one admission by a coordinator that took the network for idle; `CONTRIBUTORS` 10, `LATE_REPORTS` 6, `TWO_DOWN` 2 | [Storms and double failures](storms-and-double-failures.md) |
| e8e9127 | 312 | 58 | 7 of 8 | 2,631 | One epoch, just after an outage: a busy switch missed revision 0, and three lacked two new queries. By hand, 75 answers were degraded inside their envelope | 26e776e, bd583ce |
| 3c2da1f | 351 | 29 | 7 of 9 | 2,555 | Two queries that were saved just before an outage lacked switches for good. By hand, 18 answers were degraded inside their envelope: 11 distinct counts, at up to 2,046 times the epsilon asked, and 7 sums | [Plan delivery](plan-delivery.md), [inside the envelope](inside-the-envelope.md) |

The rounds do not measure the mends. The load differed, the checks grew, and a seed fixes the order of the faults, not how they fall among storms and queries.
