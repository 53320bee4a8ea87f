# The promises, checked again after the last fix

## The last round, at 3c2da1f

Two mends followed [the round at e8e9127](#the-round-at-e8e9127): 26e776e in `Loan` and bd583ce in `PairThrottle`. So someone else, who wrote none of the system,
ran `sudo lab/campaign DIR 9 101 9` once at **3c2da1f**, whose code is that of bd583ce. Seed 109 is new. No check was changed and no run repeated.
The machine was the same 32-core VM, with the whole test suite beside the first part, at a load average of 29 (10 to 64).

**In 351 faults nothing was lost, changed, counted twice, outside its bound or late. Seven of the nine runs passed.
18 answers were degraded inside their own envelope, against 75 before.**

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` | degraded: inside, outside the envelope |
| --- | --- | --- | --- | ---: | ---: | --- | ---: |
| 101 | 3 | `wide`, load 0.25 | 596 of 1,250 | 35,285 | 2,285 | passed | 0, 113 |
| 102 | 5 | `wide`, load 0.25 | 605 of 1,255 | 34,023 | 2,555 | passed | 6, 28 |
| 103 | 3 | `demo` | 850 of 1,244 | 52,837 | 2,476 | **failed**: `CONTRIBUTORS` | 0, 61 |
| 104 | 5 | `demo` | 856 of 1,241 | 54,811 | 2,340 | passed | 1, 100 |
| 105 | 3 | `demo`, load 0.5 | 875 of 1,225 | 52,554 | 2,376 | passed | 0, 57 |
| 106 | 5 | `demo`, load 0.5 | 878 of 1,210 | 54,757 | 2,416 | passed | 0, 117 |
| 107 | 3 | `wide`, load 0.25 | 636 of 1,248 | 35,705 | 2,345 | passed | 8, 76 |
| 108 | 5 | `wide`, load 0.25 | 565 of 1,222 | 32,139 | 2,430 | **failed**: `CONTRIBUTORS`, `LATE_REPORTS` | 3, 28 |
| 109 | 3 | `demo` | 868 of 1,217 | 54,770 | 2,291 | passed | 0, 128 |

The longest wait was 2,555 ms (`no-majority-minute`). Broken: `CONTRIBUTORS`, 2 of 1,086; `LATE_REPORTS`, 1 of 1,010. Every other check held, `BOUND` for all
504,571 answers and revisions. The causes below are inferred from the records, the logs and the code. None was reproduced.

**Both failures are one answer each, of a query saved just before an outage.** In both, the query got its 201 about 0.1 s before the majority was lost, and the
first coordinator was caught up again 0.3 s before the epoch began, in a storm. So some switches probably began that epoch without the plan, and had nothing to report.
This is the known failure of [seed 105 below](#1-seed-105-a-cut-just-after-an-outage-in-a-storm), which neither mend addressed. It was [traced and mended](plan-delivery.md) later.

- Seed 103, after `empty-disk-while-away`: in epoch 359818662, the query's fourth, it lacked switch 20 for good. So did its three earlier answers, which the outage excuses.
- Seed 108, after `kill-all`: in epoch 359818733, the query's first, it lacked switches 18 and 24 for good.

**Degraded inside the envelope,** counted [as before](#2-degraded-inside-the-envelope), by the oracle and also in the epochs that `lab check` excuses:
18 of 406,881 answers (none in the new seed), or 21 if only the contributors' traffic is counted. 17 were in storms, and 16 in epochs without a majority throughout.

| answers | before | what | likely cause |
| ---: | ---: | --- | --- |
| 11 | 44 | Distinct counts, at up to **2,046 times** the epsilon asked. All were copies of one query of the mix, `spread-108`, on `wide`, in a storm and during or just after an outage | `PairThrottle` under a backlog, so bd583ce is **not a whole cure**. It spares only what fits 40% of the uplink, and nothing that it has halved once |
| 7 | 31 | Sums, at up to 5.1 times | Six in a storm and an outage, where a switch probably ran short of its budget. One, 1% over, lacked the switches that had half of its traffic |

The fall from 75 does not measure the mends. The machine was less busy (the load had been 58), and a seed fixes the order of the faults, not how they fall among
storms and queries. The mends' tests had [their second reading](test-changes.md#the-tests-of-26e776e-and-bd583ce).

## The round at e8e9127

All that follows describes that round, and an earlier one. Its lists of what is promised and what is not checked still apply.

Someone who wrote neither the system nor its checker listed the promises afresh, from the contract, the README
and `docs/`, held that list against `lab check`, and repeated [the fault campaign](fault-tests.md) in full.

**In 312 faults nothing was lost, changed, counted twice, outside its bound or late. Seven of the eight runs passed.**
Two promises did not hold everywhere:

- Seed 105 failed in one epoch, in which healthy switches missed revision 0, and three missed every revision of two new queries.
- 75 answers were `degraded` inside their own envelope. All were in epochs that `lab check` excuses, and the contract does not.

## The run

`sudo lab/campaign DIR 8 101 8` at commit **e8e9127**, once. No run was repeated.

- Seeds 101 to 106 are the first campaign's, and 107 and 108 were added in [the earlier round](#the-earlier-round), so no seed is new. But
  that round ran only their first 12 faults. Here each run had all 39 kinds.
- `wide` is the campaign's scaled one: 25 switches at a quarter of the load, not 4,000.
- The machine was a 32-core AMD EPYC VM shared with other work, at a load average of 58 (24 to 95). It was
  about 95% busy for the first four minutes.
- Two later mends, 26e776e and bd583ce, are covered only by [the last round](#the-last-round-at-3c2da1f).

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` | degraded: inside, outside the envelope |
| --- | --- | --- | --- | ---: | ---: | --- | ---: |
| 101 | 3 | `wide`, load 0.25 | 594 of 1,303 | 34,676 | 2,288 | passed | 6, 47 |
| 102 | 5 | `wide`, load 0.25 | 608 of 1,325 | 37,081 | 2,380 | passed | 0, 156 |
| 103 | 3 | `demo` | 890 of 1,315 | 57,495 | 2,513 | passed | 39, 199 |
| 104 | 5 | `demo` | 939 of 1,291 | 63,601 | 2,624 | passed | 4, 284 |
| 105 | 3 | `demo`, load 0.5 | 950 of 1,292 | 60,684 | 2,631 | **failed** | 9, 97 |
| 106 | 5 | `demo`, load 0.5 | 937 of 1,271 | 58,514 | 2,253 | passed | 5, 62 |
| 107 | 3 | `wide`, load 0.25 | 672 of 1,302 | 39,661 | 2,487 | passed | 12, 91 |
| 108 | 5 | `wide`, load 0.25 | 591 of 1,271 | 33,474 | 2,404 | passed | 0, 88 |

At the same commit `lab sim` passed seeds 1 to 1,000 (2,980 faults), and 6857 and 15221, which had once failed. A change
of code makes a seed a different run, so those two do not prove their mends.

The longest wait in ms at a coordinator that owed the deadline. Each fault was caused eight times, and an epoch counts for
every fault that touches it. Nobody owes the deadline without a majority: such epochs were read up to 65 s after their close.

| fault | wait | fault | wait | fault | wait | fault | wait |
| --- | ---: | --- | ---: | --- | ---: | --- | ---: |
| lost-acks | 662 | kill-leader | 1,218 | no-majority-minute | 1,600 | cut-inbound | 2,238 |
| old-disk | 709 | full-disk | 1,341 | torn-write | 1,607 | switch-clock-200ms | 2,288 |
| corrupt-disk | 804 | pause-leader | 1,350 | slow-link | 1,637 | loss | 2,301 |
| cut-home | 844 | clock-200ms | 1,368 | cut-one-link | 1,722 | empty-disk-while-away | 2,331 |
| cut-outbound | 880 | pause-minute | 1,426 | old-disk-while-away | 1,791 | pause-third | 2,379 |
| clock-10s | 1,048 | flapping | 1,441 | switch-loss | 1,803 | switch-clock-10s | 2,487 |
| pause-briefly | 1,080 | no fault | 1,510 | kill-all | 1,894 | cut-third | 2,513 |
| kill-follower | 1,135 | pause-follower | 1,547 | pause-switch | 1,940 | cut-leader | 2,518 |
| stalled-disk | 1,141 | kill-switch | 1,563 | pause-two | 1,940 | cut-minority | 2,624 |
| cut-peers | 1,171 | kill-third | 1,592 | empty-disk | 2,144 | kill-two | 2,631 |

## What is promised, and what was found

| promise | check | broken | of |
| --- | --- | ---: | ---: |
| An acknowledged query or cancel survives, and is in every list | `QUERY_KEPT` | 0 | 1,763,764 |
| An answer for every epoch of its life and no other, with no gap after an outage | `EVERY_EPOCH`; `LIFETIME` | 0 | 385,186; 481,880 |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past, and the same on a retry | `FIRST_EPOCH`; `LAST_EPOCH` | 0 | 6,181; 11,930 |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE`; `READABLE` | 0 | 3,988; 104,956 |
| Without a majority: no answer, no `/readyz` 200, no comment line | `NO_MAJORITY` | 0 | 68,737 |
| Never before the close | `NOT_EARLY` | 0 | 481,880 |
| No revision changes or differs; each is a strict superset | `FINAL`; `REVISIONS` | 0 | 734,801; 96,694 |
| No false 404; a stream resumes anywhere with no gap or repeat, for a slow reader too | `NO_FALSE_404`; `STREAM` | 0 | 282,288; 481,960 |
| A healthy switch is in revision 0, through one failure | `CONTRIBUTORS` | **1** | 1,055 |
| And through two of five | `TWO_DOWN` | 0 | 39 |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` | **1** | 991 |
| The three clauses of the bound, over exactly the contributors, in every revision | `BOUND` | 0 | 481,880 |
| `missing`, `threshold`, `status`, `late`, the order of keys and the widths agree | `FORM` | 0 | 481,880 |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`; `WHOLE_EPOCHS`; `IDEMPOTENT` | 0 | 361,977; 19; 1,763,455 |
| `ok`, in epochs with no storm and a majority throughout | `OK`; `OK_TWO_DOWN` | 0 | 720; 24 |
| `ok` inside the envelope, in the other 647 epochs | none: [counted by hand](#2-degraded-inside-the-envelope) | **75 answers** | |
| A 201 states the envelope and a 422 the budget; `degraded` only for a wider bound, with a figure | `EXPLAINED` | 0 | 19,191 |
| A refused query is never saved | `REFUSAL` | 0 | 1,626,384 |
| No verdict without a fresh, whole survey | none: by hand, all 307 greedy queries were refused, and no envelope over all bytes was under 0.8 of its run's median | 0 | |
| 64,000 counters and 2 Mbps | `BUDGETS` | 0 | 3,470 |
| A coordinator starts from any disk, and no process ends by itself | `RECOVERY`; the slowest took 14.9 s | 0 | 387 |
| 401 without a token; errors are problem documents; a 400 names its field | `REPLIES` | 0 | 473,038 |
| A comment line every 250 ms | `HEARTBEAT`, which allows 1 s | 0 | 231 |

## What failed

The causes are inferred from the records, the logs and the code. None was reproduced.

### 1. Seed 105: a cut just after an outage, in a storm

Two of three coordinators had been killed. They were ready again 0.4 s before epoch 359818074 began, and the leader was cut off 101 ms after its close.

- **`CONTRIBUTORS`.** All 490 first answers lacked switch 12, the second busiest. It was in 488 revisions by 3.9 s after the close. It had been late for the
  epochs before too, so it was probably still sending the outage's backlog.
- **`LATE_REPORTS`.** The other two answers lacked switches 4, 12 and 22 for good. Both were their query's first. One of those queries was saved 2.5 s before
  the epoch, as the log regained its majority, and the coordinators reached each other's report ports only 0.2 s before it. So those switches probably
  began without the new plan, and had nothing to report. A later `first_epoch`, while a coordinator does not yet serve switches, should cure it.

### 2. Degraded inside the envelope

`OK` did not fail, but it excuses storms and outages, which were 647 of the 1,391 epochs. So every revision 0 that was not `ok` was held against its
own 201's envelope, with the oracle's count (`oracle.Demand`) over all 25 switches. None was `no_data`.

| epochs | inside: a broken promise | outside: allowed |
| --- | ---: | ---: |
| no storm, a majority throughout | 0 | 0 |
| no storm, the majority not yet back | 12 | 2 |
| storm, a majority throughout | 22 | 517 |
| storm and outage | 41 | 505 |

That is 75 of 385,186 answers, or 92 if only the contributors' traffic is counted. Each said `degraded`, and was true to its bound.

| answers | what | likely cause |
| ---: | --- | --- |
| 44 | Distinct counts in storms, during or just after a fault. Their epsilon was **25 to 900 times** that asked, so they were useless | Once all traffic is beyond the envelope, a backlog may coarsen reports (`Backlog`), even of a query that is inside its own. `PairThrottle` then halves first what is degraded already, again and again |
| 15 | Sums in a storm and an outage, with 3 or 11 switches missing | Credit had been spent against traffic that then went missing |
| 12 | Seed 107: shares of all traffic, at most 6% over their epsilon, just after all coordinators had been killed | Restarted coordinators undercounted the borrowers, so one took too much (`Loan`) |
| 4 | Seed 104: sums at most 8% over, in a storm with two of five cut off and one switch missing | Not clear: two of them had next to no traffic at that switch |

### 3. Allowed, but worth knowing

In 72 epochs in or next to a loss of the majority, healthy switches were missing even from the last revision.

- In 55, every answer lacked one to four switches, after outages of 15 s to a minute. That is what the 2.5 MB send buffer would do to the busiest.
- In 15, one query lacked up to 8 of the 25 switches, from its first epoch until the outage ended. They probably lacked the plan, as in seed 105.
- In 2, a third of the answers lacked one switch, after a disk had been emptied. Probably no coordinator held all the other reports any more.

## What `lab check` does not check

| promise | what there is instead |
| --- | --- |
| `ok` inside the envelope in a storm or an outage | The count above, and `lab study envelope`, which has no faults |
| A request waits for a whole survey, and gets a 503 after 7.5 s; nothing is overbooked by verdicts at once | `CoverageTest`, `AdmissionIT` and unit tests. No 503 here took over 3 s |
| A 422 is final for its key; an offer fits; a reused key is a 409 | Unit tests. The clients never repeat a refusal |
| Inside the envelope a backlog coarsens nothing; a failover resends only what was not acknowledged; a strained coordinator is not taken for dead | Some have unit tests (`BacklogTest`, `OverloadTest`), and the simulation runs that code. A client sees only the effects |
| Budgets on the wire, with resends; the 2.5 MB send buffer | Only the switches' own meters are read |
| A late report's 10 s, from its arrival, and after an outage | A client cannot see arrivals, so the switch gets 10 s more, and outages are excused. The simulation times it, through one failure |
| An hour's retention, then 410 | Runs are shorter. Unit tests of the ledger, the store and the API |
| `delta` of one in a million | [The proof](../docs/accuracy.md). No run is long enough |
| Alerts arrive at least once, in order | `AlertsIT`, through a leader's death |
| Roles, quotas, revocations and the audit log | `AccessTest`, `SwitchPortIT`; without faults |
| Changes of membership, a forced start, backups | `MembershipIT`, `RunbookIT`; without load |
| Streams narrowed by `query`; excerpts; `connected`; clock offsets are shown | Not under faults |
| pcap, IPFIX and live exports are read as stated | The traffic module's tests. Chaos uses generated traffic |
| Loss of power; 4,000 switches | Not on one machine. [The runs on separate machines](faults-on-separate-machines.md) were of older code |

The checker, the faults, the mix and the campaign's script are as they were in the earlier round. The tests that have changed since had
[their second reading](test-changes.md#every-change-from-1aeadbe-to-26e776e).

## The earlier round

`sudo lab/campaign DIR 4 101 8 12` at 74a5a3e: the same seeds with 12 faults each, at load averages of 40 to 105. Nothing was lost, changed, counted
twice, outside its bound or late (the longest wait was 2,586 ms), but all eight runs failed. It added the checks `READABLE`, `NO_MAJORITY`, `TWO_DOWN`, `OK_TWO_DOWN`
and `EXPLAINED`.

| check | then | now | what had failed |
| --- | ---: | ---: | --- |
| `OK` | 30 of 247 | 0 of 720 | 22 followed one admission by a coordinator that had woken from a pause, and took the network for idle |
| `CONTRIBUTORS` | 10 of 356 | 1 of 1,055 | In storms a busy switch missed revision 0 |
| `LATE_REPORTS` | 6 of 351 | 1 of 991 | And sometimes every revision |
| `TWO_DOWN` | 2 of 8 | 0 of 39 | With two of five down, up to 10 of 25 switches missed it |

They were [traced and mended](storms-and-double-failures.md) in between.
