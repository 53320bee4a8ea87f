# The promises, checked after the merge was sharded

Someone who wrote none of the system listed its promises again, [read the changed tests](test-changes.md#every-change-since-773209c7), and ran [the fault campaign](../fault-tests.md) once at **7a767cbd**.

**Eight of its nine runs passed. In the ninth, a healthy switch missed revision 0 in one epoch, of 1,133 that were checked in all. That has not been fixed.**
In 351 faults nothing was lost, changed, counted twice, outside its bound, degraded inside its envelope or late. The longest wait was 2,360 ms.
All 504,402 answers and their 139,274 revisions were counted again exactly. [The campaign before](fault-check-after-the-rewrite.md#the-check-repeated) passed one run of nine.

## The runs

```
sudo lab/campaign DIR 9 101 9
```

- Each run has 25 switches, a storm every minute, and all 39 kinds of fault. No run was repeated, and no check was changed afterwards.
- The seeds are those of the earlier campaigns, and the developers ran them while they fixed what those found. No new seeds were tried.
- All nine ran at once on a 32-core AMD EPYC VM, after the test suite had ended. The load average was 39, and 121 at most. The processors were about 60% busy.
- Live input, attacks, 4,000 switches, separate machines and later commits were not checked.

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` |
| --- | --- | --- | --- | ---: | ---: | --- |
| 101 | 3 | `wide`, load 0.25 | 714 of 1,255 | 42,668 | 1,864 | passed |
| 102 | 5 | `wide`, load 0.25 | 709 of 1,263 | 41,664 | 2,205 | passed |
| 103 | 3 | `demo` | 1,031 of 1,256 | 66,384 | 2,203 | passed |
| 104 | 5 | `demo` | 1,068 of 1,233 | 69,372 | 1,905 | passed |
| 105 | 3 | `demo`, load 0.5 | 1,119 of 1,239 | 71,431 | 2,360 | passed |
| 106 | 5 | `demo`, load 0.5 | 1,093 of 1,216 | 69,977 | 2,033 | passed |
| 107 | 3 | `wide`, load 0.25 | 702 of 1,251 | 41,337 | 2,296 | **failed**: `CONTRIBUTORS` (1 epoch) |
| 108 | 5 | `wide`, load 0.25 | 664 of 1,242 | 38,645 | 2,008 | passed |
| 109 | 3 | `demo` | 1,006 of 1,218 | 62,924 | 1,846 | passed |

The longest wait came after `cut-leader`. With no fault it was 927 ms. Nobody owes the deadline without a majority: such epochs were read up to 77 s after their close.

## What failed

In seed 107, all 283 answers of epoch 359827447 lacked switch 13 in revision 0. It was a storm's epoch, and `clock-200ms` killed one coordinator of three 296 ms after the close, to restart it with a wrong clock.
Two coordinators had been paused until 8.2 s before that close. The view left out the killed one within 40 ms.

The answer that we read was proposed 2,276 ms after the close. Its revision, proposed at 3,514 ms, has the switch, and says that its uplink budget was exceeded.
So this looks like the earlier failure, of a full uplink and a failover together, here perhaps with a backlog from the pause. That is inferred from the record, and was not reproduced.

## What is promised, and what was found

| promise | check | broken | of |
| --- | --- | ---: | ---: |
| An acknowledged query or cancel survives | `QUERY_KEPT` | 0 | 2,032,721 |
| An answer for every epoch of its life and no other | `EVERY_EPOCH`; `LIFETIME` | 0 | 504,402; 643,676 |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past | `FIRST_EPOCH`; `LAST_EPOCH` | 0 | 8,106; 15,758 |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE`; `READABLE` | 0 | 4,050; 109,306 |
| Nothing is published without a majority, and overdue answers follow its return | `NO_MAJORITY`; `OVERDUE` | 0 | 109,845; 240 |
| Never read before the close, or before its own `published_at_ms` | `NOT_EARLY`; `PUBLISHED_AT` | 0 | 643,676 each |
| No revision changes; each is a strict superset | `FINAL`; `REVISIONS` | 0 | 907,189; 139,274 |
| No false 404; a stream resumes anywhere with no gap | `NO_FALSE_404`; `STREAM` | 0 | 301,101; 643,764 |
| A healthy switch is in revision 0, through one failure | `CONTRIBUTORS` | **1** | 1,092 |
| And through two of five | `TWO_DOWN` | 0 | 41 |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` | 0 | 1,028 |
| A new query reaches the switches with its 201 | `NEW_QUERY` | 0 | 7,696 |
| The three clauses of the bound; the answer's form | `BOUND`; `FORM` | 0 | 643,676 each |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`; `WHOLE_EPOCHS`; `IDEMPOTENT` | 0 | 491,236; 22; 2,032,312 |
| `ok`, in epochs with no storm and a majority throughout | `OK`; `OK_TWO_DOWN` | 0 | 735; 27 |
| Never degraded inside the envelope | `ENVELOPE` | 0 | 643,676 |
| 98% of first envelopes cover the last whole epoch before the request (one verdict for each run) | `ENVELOPE_COVERS` | 0 | 9 |
| An envelope never shrinks | `ENVELOPE_KEPT` | 0 | 2,023,942 |
| A 201 states the envelope, a 422 the budget, and `degraded` a figure; a refused query is never saved | `EXPLAINED`; `REFUSAL` | 0 | 19,924; 1,114,960 |
| 64,000 counters and 2 Mbps, by the switches' own meters | `BUDGETS` | 0 | 3,591 |
| A coordinator recovers, and no process ends by itself | `RECOVERY` | 0 | 431 |
| Statuses and problem documents; a stream's comment lines | `REPLIES`; `HEARTBEAT` | 0 | 493,347; 230 |

## What `lab check` does not check

Six checks need `--live` or `--attack`, so the campaign does not exercise them: `EXPORTS`, `SAMPLES`, `FALSE_CLAIMS`, `TOKEN_FIRST`, `REVOCATION` and `WIRE_VERSION`. These promises have no check at all.

| promise | what there is instead |
| --- | --- |
| Budgets on the wire, with resends; the 2.5 MB send buffer | The switches' own meters, and `CounterAuditTest` |
| An hour's retention, then 410; a 422 is final for its key; an offer fits | Unit tests |
| `delta` of one in a million | [The proof](../../docs/accuracy.md) |
| A late report's 10 s, counted from its arrival | The simulation. A client cannot see arrivals, so the check allows 10 s more |
| `ok` without a third of a large fleet | `MissingSwitchesTest` |
| The deadline at full size, or with long round trips | [The runs of `kestrel`](kestrel.md) |
| The deadline when the coordinators' links are full | The simulation, in which [three cases fail](test-changes.md#every-change-since-773209c7), and `lab/overload`, [which fails too](../../README.md#known-issues) |
| Traces are read as stated; bounds on routers' samples; long flows; a switch with a gap says why | The traffic module's tests, `RouterExportsIT` and `AwkwardInputIT`, with no failing node |
| Prefix lists, `device`, `in_if`, rates in query text, and `/v1/answers/metrics` | `CustomersIT` and unit tests |
| Alerts and routes by BGP | `AlertsIT` and `MitigationIT` |
| A wrong clock is shown to operators; a stream narrowed by `query` | Not checked under faults |
| Changes of members, forced starts, backups and loss of power | [Separate](log-under-load.md) [runs](faults-on-separate-machines.md), and `RunbookIT` |

## With 4,000 switches

A developer then repeated [the run on all of `wide`](fault-check-before-the-rewrite.md#with-4000-switches) once, with its command and seed, on the same code and the same otherwise idle VM. The load average was 39, and 54 at most.

**It failed.** Its `lab check` finished this time, and 5,686 answers were counted exactly. In 12 faults nothing was lost, changed, counted twice or outside its bound.

| check | broken | before | where |
| --- | ---: | ---: | --- |
| `DEADLINE`, in epochs | **3** of 38 | 4 of 42 | In a row, at 3.4 to 3.9 s, while a coordinator came back with an empty disk and a storm began |
| `CONTRIBUTORS` | 0 of 37 | 15 of 41 | |
| `LATE_REPORTS` | **4** of 22 | 13 of 27 | The same epochs and the next |
| `OK` | **1** of 26 | 2 of 28 | Three answers, as a third of the switches were killed |
| `ENVELOPE` | **14** of 23,665 | 9 of 61,005 | The five that the report lists are late revisions of that storm's first epoch |

The switches that stayed late have ids 100 apart, so they probably shared one thread of the lab that had fallen behind. That is inferred. None of this has been reproduced or fixed.
