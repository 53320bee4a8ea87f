# The promises, checked before the report path was rewritten

This check is of the earlier report path. [A later one](fault-check-after-the-rewrite.md) followed its rewrite.

Someone who wrote none of the system held the list of its promises against the contract, the README and `docs/` as they now are,
and ran [the fault campaign](../fault-tests.md) once: `sudo lab/campaign DIR 9 101 9` at **c6a2983**.

**In 351 faults nothing was lost, changed, counted twice or outside its bound, and no answer was degraded inside its envelope.
But only six of the nine runs passed. Two epochs missed the deadline, by up to 98 ms, which no earlier round of this check had seen.** Healthy switches missed revision 0 in five epochs.
[One more run, with 4,000 switches](#with-4000-switches), also failed, and by more.

## The run

- The seeds are those of the two rounds before. No run was repeated, and no check or limit changed. Each run had all 39 kinds of fault.
- `wide` is the campaign's scaled one: 25 switches at a quarter of the load, not 4,000.
- It ran on a 32-core AMD EPYC VM shared with other work. The load average was 41, against 54 in the round before, and 95 at most.
- Commits after c6a2983 were not checked.

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` |
| --- | --- | --- | --- | ---: | ---: | --- |
| 101 | 3 | `wide`, load 0.25 | 683 of 1,258 | 40,653 | 2,461 | passed |
| 102 | 5 | `wide`, load 0.25 | 595 of 1,279 | 33,925 | 2,537 | passed |
| 103 | 3 | `demo` | 873 of 1,273 | 55,660 | 3,098 | **failed**: `DEADLINE`, `CONTRIBUTORS` |
| 104 | 5 | `demo` | 879 of 1,259 | 57,523 | 2,468 | passed |
| 105 | 3 | `demo`, load 0.5 | 947 of 1,272 | 58,234 | 2,387 | passed |
| 106 | 5 | `demo`, load 0.5 | 917 of 1,251 | 58,999 | 2,369 | passed |
| 107 | 3 | `wide`, load 0.25 | 633 of 1,264 | 33,555 | 2,387 | passed |
| 108 | 5 | `wide`, load 0.25 | 665 of 1,230 | 37,216 | 2,489 | **failed**: `CONTRIBUTORS`, `TWO_DOWN` |
| 109 | 3 | `demo` | 861 of 1,262 | 56,164 | 3,029 | **failed**: `DEADLINE`, `CONTRIBUTORS` |

The longest wait in ms at a coordinator that owed the deadline. Each fault was caused nine times, and an epoch counts for
every fault that touches it. Nobody owes the deadline without a majority: such epochs were read up to 66 s after their close.

| fault | wait | fault | wait | fault | wait | fault | wait |
| --- | ---: | --- | ---: | --- | ---: | --- | ---: |
| corrupt-disk | 650 | kill-follower | 1,212 | torn-write | 1,728 | pause-two | 2,411 |
| lost-acks | 747 | cut-leader | 1,224 | slow-link | 1,784 | empty-disk-while-away | 2,461 |
| kill-leader | 768 | empty-disk | 1,235 | clock-200ms | 1,785 | cut-inbound | 2,466 |
| clock-10s | 872 | pause-follower | 1,287 | old-disk-while-away | 1,803 | cut-minority | 2,468 |
| pause-briefly | 905 | stalled-disk | 1,305 | cut-one-link | 1,929 | kill-two | 2,489 |
| cut-peers | 909 | full-disk | 1,381 | pause-switch | 2,297 | switch-clock-10s | 2,505 |
| cut-outbound | 941 | flapping | 1,415 | switch-clock-200ms | 2,314 | no-majority-minute | 2,537 |
| cut-home | 948 | switch-loss | 1,421 | kill-switch | 2,369 | kill-all | **3,029** |
| pause-leader | 1,037 | kill-third | 1,523 | cut-third | 2,387 | old-disk | **3,029** |
| no fault | 1,107 | pause-minute | 1,679 | pause-third | 2,387 | loss | **3,098** |

## What is promised, and what was found

| promise | check | broken | of |
| --- | --- | ---: | ---: |
| An acknowledged query or cancel survives, and is in every list | `QUERY_KEPT` | 0 | 1,915,580 |
| An answer for every epoch of its life and no other, with no gap after an outage | `EVERY_EPOCH`; `LIFETIME` | 0 | 431,929; 551,890 |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past, and the same on a retry | `FIRST_EPOCH`; `LAST_EPOCH` | 0 | 7,053; 13,620 |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE`; `READABLE` | **4** | 4,168; 109,485 |
| Without a majority: no answer, no `/readyz` 200, no comment line | `NO_MAJORITY` | 0 | 83,658 |
| When it returns, overdue answers wait at most 10 s for the backlog; the check adds the usual 3 | `OVERDUE` | 0 | 249 |
| Never read before the close, or before its own `published_at_ms` | `NOT_EARLY`; `PUBLISHED_AT` | 0 | 551,890; 551,890 |
| No revision changes or differs; each is a strict superset | `FINAL`; `REVISIONS` | 0 | 820,101; 119,961 |
| No false 404; a stream resumes anywhere with no gap or repeat, for a slow reader too | `NO_FALSE_404`; `STREAM` | 0 | 304,091; 551,978 |
| A healthy switch is in revision 0, through one failure | `CONTRIBUTORS` | **4** | 1,129 |
| And through two of five | `TWO_DOWN` | **1** | 40 |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` | 0 | 1,059 |
| A new query reaches the switches with its 201, whatever fails afterwards | `NEW_QUERY` | 0 | 6,825 |
| The three clauses of the bound, over exactly the contributors, in every revision | `BOUND` | 0 | 551,890 |
| `missing`, `threshold`, `status`, `late`, the order of keys and the widths agree | `FORM` | 0 | 551,890 |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`; `WHOLE_EPOCHS`; `IDEMPOTENT` | 0 | 414,881; 22; 1,915,289 |
| `ok`, in epochs with no storm and a majority throughout | `OK`; `OK_TWO_DOWN` | 0 | 767; 23 |
| Never degraded inside its own envelope, in storms and outages too, whichever switches are missing | `ENVELOPE` | 0 | 551,890 |
| A 201 states the envelope and a 422 the budget; `degraded` only for a wider bound, with a figure | `EXPLAINED` | 0 | 20,929 |
| A refused query is never saved | `REFUSAL` | 0 | 1,560,431 |
| 64,000 counters and 2 Mbps | `BUDGETS` | 0 | 3,644 |
| A coordinator starts from any disk, and no process ends by itself. The slowest took 9.4 s | `RECOVERY` | 0 | 429 |
| 401 without a token; errors are problem documents; a 400 names its field | `REPLIES` | 0 | 497,863 |
| A comment line every 250 ms; the check allows 1 s | `HEARTBEAT` | 0 | 242 |

## What failed

The causes are inferred from the records, the logs and the code. None was reproduced or fixed. Times are from the epoch's close, and epochs are given by their last three digits.

### Two epochs were late

Each was late at both coordinators that owed it. Both were in storms, in the campaign's first three minutes, with the machine 78 to 88% busy.

| seed, epoch | fault | what | likely cause |
| --- | --- | --- | --- |
| 103, 529 | A coordinator lost packets from 292 ms | Read at up to 3,098 ms: 299 of 493 answers were late at one coordinator, and 57 at the other. All had been proposed by 2,324 | The lossy coordinator seems to have led the log, and kept the lead, so commits took 800 ms. The cutoff at 2.2 s leaves no more, and `Haste` learns only from earlier epochs |
| 109, 541 | A coordinator was killed at 533 ms, 7 s after all three had been restarted | Read at up to 3,029 ms: 15 and 8 of 471 were late. The last were proposed at 2,825, and lacked 8 switches | Cold processes, with a backlog to revise, started their last merges at about `Cutoffs.LAST_MS`, which leaves 400 ms. Since 9f55b73 a merger waits until then in more cases, so that fix may have a part in it |

### Healthy switches missed revision 0

All of them were in a revision within 11 s.

| seed, epoch | fault | what | likely cause |
| --- | --- | --- | --- |
| 103, 529 and 530 | That loss of packets, in a storm | 421 answers lacked one or two switches, and then 7 lacked two | Their home lost packets without falling silent, so their frames were slow to reach the others. Twenty answers were proposed at 1,541 ms, before any usual cutoff, which points to `Haste` |
| 109, 645 | A coordinator lost packets, with no storm and an idle machine | 115 of 232 lacked five switches, at the cutoff of 2,247 ms. The revision came at 7.9 to 10.7 s | The same. Its peers lost it and found it again several times, and the switches seem to have stayed with it |
| 108, 637 (`TWO_DOWN`) and 638 | Two of five had just been restarted, and then one was cut off, in a storm | 126 of 219, and then all 218, lacked switch 20, at the cutoff of 2.2 s | That switch was still behind from the failover. In 637 it was some 20 ms too late: whole answers began at 2,214 |

Of the previous check's failures, only those of `CONTRIBUTORS` came again. Seed 103 failed in the same fault as then.

## With 4,000 switches

The full `wide` profile had never met `lab chaos`. It was run once at c6a2983, straight after the campaign, with a new seed and the whole machine:

```
sudo ./highwater lab chaos --isolate --dir DIR --workload wide --switches-per-process 667 --coordinators 3 --seed 110 \
  --kinds kill-leader,pause-follower,cut-leader,empty-disk,kill-third,pause-leader --faults 12 --oracle-epochs 3
```

**It failed.** It had 12 faults in 225 s, 614 of 717 queries admitted, and 18,877 answers with 42,128 later revisions. No query or answer was lost or changed.

**Its `lab check` did not finish.** It was stopped after ten minutes, in the exact recount, as the most troubled epochs have many sets of contributors. The figures below come from
the same checks, called on the same record without the recount; those of `ENVELOPE` were read from the stopped checker's memory. Only revision 0 of two epochs was then counted exactly:
the first cut leader's, and one without a third of the switches. All 930 answers were right. The others' bounds and totals are **unchecked**.

| check | broken | of | in storms | the others |
| --- | ---: | ---: | ---: | --- |
| `DEADLINE`, in epochs | **4** | 42 | 2, at 3.6 s | The first epoch after admission, with no fault: 3.7 s. A leader cut off at the close: 3.2 s |
| `CONTRIBUTORS` | **15** | 41 | 5 | Six in the first 50 s, that cut, and three after a third of the switches had been restarted. The worst answer had 39% of the switches |
| `LATE_REPORTS` | **13** | 27 | 7 | Four in the first 50 s, and one or two switches after each cut |
| `OK` | **2** | 28 | | Four sums in the first 25 s, degraded far inside their envelope's total, with 19 to 61% of the switches missing |
| `ENVELOPE` | **9** | 61,005 | 6: late revisions of three sums in one epoch, degraded by a switch that was far behind | Three of those four sums |

The longest waits in ms were 1,785 for pause-leader, 2,839 for pause-follower, 3,227 for cut-leader, 3,596 for empty-disk, 3,638 for kill-leader and kill-third (one epoch), and 3,714 with no fault.
A restarted coordinator took up to 19 s to be ready.

The likely causes are inferred, as above:

- **The first 50 s hold 22 of the 34 failures in the first four rows, and all of the last.** Faults began two epochs after admission, with cold processes, and a storm followed. The machine was 99% busy from the second epoch to the eleventh.
  One machine cannot generate this profile's threefold storms in time, and the checker takes a switch that lacks a processor for healthy.
- Restarting 1,334 switches filled the machine again, and they came back later than the 10 s that the check allows.
- **The cut leader is not explained so.** There was no storm, and the epochs before were whole within a second. Answers were still being proposed at 3,022 ms, and lacked 11 to 20% of the switches.
  Moving a third of the switches, and their reports, seems to take two coordinators longer than the cutoff leaves.

Once warm and outside storms, a killed leader, a paused leader and an emptied disk each cost no switch, and answers came within 1.7 s.

## What `lab check` does not check

| promise | what there is instead |
| --- | --- |
| `ok` without a third of a large fleet | `MissingSwitchesTest` and `lab study envelope`. With 25 switches each stands alone, so the campaign does not run that code. The run with 4,000 did, but a third was missing outside a storm for only two epochs |
| Overload costs contributors, not the deadline | `lab/overload`, `FullLinksTest`, and [measurements](../relay-overload.md#overload-costs-contributors-not-the-deadline) that show misses |
| A switch degrades only what is beyond its envelope there; late epochs get up to 80% of its uplink | `PairThrottleTest`, `BacklogTest`. A client sees only the effects |
| A request waits for a whole traffic snapshot; nothing is overbooked by verdicts at once | `CoverageTest`, `AdmissionIT` and unit tests |
| A 422 is final for its key; an offer fits; a reused key is a 409 | Unit tests. The clients never repeat a refusal that they saw |
| A failover resends only what was not acknowledged; the order of an outbox; the protocol's timers | Unit tests and the simulation. A client sees only the effects |
| Budgets on the wire, with resends; the 2.5 MB send buffer | Only the switches' own meters are read |
| A late report's 10 s, from its arrival, and after an outage | A client cannot see arrivals, so the switch gets 10 s more, and outages are excused. The simulation times it, through one failure |
| An hour's retention, or less on a full disk, then 410 | Runs are shorter. Unit tests of the state machine, the store and the API |
| `delta` of one in a million | [The proof](../../docs/accuracy.md). No run is long enough |
| Alerts arrive at least once, in order | `AlertsIT`, through a leader's death |
| Roles, quotas, revocations and the audit log | `AccessTest`, `SwitchPortIT`; without faults |
| Changes of membership, a forced start, backups | `MembershipIT`, `RunbookIT`; without load |
| Streams narrowed by `query`; excerpts; `connected`; clock offsets are shown | Not under faults |
| pcap, IPFIX and live exports are read as stated | The traffic module's tests. Chaos uses generated traffic |
| Loss of power; 4,000 switches with processors to spare | Not on one machine. See [the runs on separate machines](faults-on-separate-machines.md) |

## Earlier rounds

Each was run once, by someone who had not written the system. In none was anything lost, changed, counted twice, outside its bound or late.
This file has their whole account at 74932ab, and that of the last at a330c5a.

| commit | faults | load average | runs passed | longest wait, ms | what failed | fixed in |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 74a5a3e | 96 | 40 to 105 | 0 of 8 | 2,586 | `OK` 30 times, mostly after one admission by a coordinator that took the network for idle; `CONTRIBUTORS` 10, `LATE_REPORTS` 6, `TWO_DOWN` 2 | [Storms and double failures](../relay-overload.md#what-the-final-check-found-traced-and-fixed) |
| e8e9127 | 312 | 58 | 7 of 8 | 2,631 | One epoch, just after an outage: a busy switch missed revision 0, and three lacked two new queries. By hand, 75 answers were degraded inside their envelope | 26e776e, bd583ce |
| 3c2da1f | 351 | 29 | 7 of 9 | 2,555 | Two queries that were saved just before an outage lacked switches for good. By hand, 18 answers were degraded inside their envelope: 11 distinct counts, at up to 2,046 times the epsilon asked, and 7 sums | [Plan delivery](../plan-delivery.md), [inside the envelope](../overload-at-the-switch.md) |
| 74932ab | 351 | 54 | 4 of 9 | 2,956 | The table below | 9f55b73, c6a2983 |

| at 74932ab | likely cause | fix |
| --- | --- | --- |
| `CONTRIBUTORS`, twice: answers lacked 8 and 13 switches | An idle coordinator overtook a peer that was merging more | A peer with more switches goes first |
| `CONTRIBUTORS`: a cutoff came 200 ms early | `Haste` went by an earlier slow epoch | An election no longer counts in `Haste`. A second slow commit in a row does |
| `CONTRIBUTORS`, with no storm | A coordinator took its own pause for crowded links | A stall resets the outboxes' waits |
| `LATE_REPORTS`, three times, by 0.9 to 1.8 s | A held switch's backlog drained only after the storm | Late epochs may take 80% of the uplink, not 70% |
| `EXPLAINED`: a repeated 422 had no budget | The state machine kept a refused key, but not why | A repeated 422 names its budget |
| `NEW_QUERY`: a query began with four `no_data` answers | It was saved 3 ms before the majority was lost | None. [The guarantees](../../docs/guarantees.md#2-on-time-and-final) allow for it, and the check does not |

The rounds do not measure the fixes. The load differed, the checks grew, and a seed fixes the order of the faults, not how they fall among storms and queries.
