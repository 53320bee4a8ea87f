# The promises, checked again after the last fix

Someone who wrote neither the system nor its checker listed the promises afresh, from the contract, the README
and `docs/`, held that list against `lab check`, and repeated [the fault campaign](fault-tests.md).

**Nothing was lost, changed, counted twice, outside its bound or late. But all eight runs failed**, on
contributors, revisions or `ok`. No fix for them has been shown to work.

## The run

`sudo lab/campaign DIR 4 101 8 12` at commit **74a5a3e**, once. Seeds 101 to 106 are the earlier ones, and 107 and
108 are new. Two later commits to the system are not covered: 3b57bf9 (the order of revisions and repeats) and
9fca4b5 (admission after a pause).

- Each run had only the first 12 faults of its seed, where the earlier campaign had 39: 96 in all, with every
  kind at least once. So most of the earlier faults were not repeated, and the two campaigns are not like for like.
- `wide` is the campaign's scaled one: 25 switches at a quarter of the load, not 4,000.
- The machine was a 32-core AMD EPYC VM shared with other work, at load averages of 40 to 79, and up to 105. The
  four clusters took 8, 8 and 14 cores in three samples.

| seed | voters | traffic | load average | admitted | answers | late reads | short of 99% | revised late | not ok |
| --- | --- | --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 101 | 3 | `wide`, load 0.25 | 45 | 432 of 775 | 13,099 | 0 | 0 | 0 | 1 |
| 102 | 5 | `wide`, load 0.25 | 44 | 266 of 770 | 7,247 | 0 | 4 | 2 | 22 |
| 103 | 3 | `demo` | 40 | 573 of 707 | 17,007 | 0 | 0 | 0 | 1 |
| 104 | 5 | `demo` | 42 | 603 of 719 | 19,695 | 0 | 1 | 0 | 0 |
| 105 | 3 | `demo`, load 0.5 | 79 | 633 of 771 | 22,988 | 0 | 2 | 1 | 2 |
| 106 | 5 | `demo`, load 0.5 | 65 | 656 of 763 | 28,712 | 0 | 2 | 0 | 1 |
| 107 | 3 | `wide`, load 0.25 | 67 | 369 of 801 | 11,288 | 0 | 2 | 3 | 3 |
| 108 | 5 | `wide`, load 0.25 | 65 | 377 of 747 | 10,052 | 0 | 1 | 0 | 0 |

The last four columns count epochs.

| check | broken | of |
| --- | ---: | ---: |
| `QUERY_KEPT`; `EVERY_EPOCH` | 0 | 460,232; 130,088 |
| `DEADLINE`; `READABLE`; `NO_MAJORITY` | 0 | 1,334; 35,400; 24,725 |
| `FINAL`; `REVISIONS`; `NO_FALSE_404`; `STREAM` | 0 | 264,889; 55,619; 92,162; 185,787 |
| `CONTRIBUTORS` | **10** | 356 |
| `TWO_DOWN` | **2** | 8 |
| `LATE_REPORTS` | **6** | 351 |
| `BOUND`, on every revision; `EXACT_TOTAL` | 0 | 185,707; 142,971 |
| `IDEMPOTENT`; `WHOLE_EPOCHS` | 0 | 460,173; 9 |
| `OK` | **30** | 247 |
| `OK_TWO_DOWN`; `EXPLAINED`; `REFUSAL`; `BUDGETS` | 0 | 4; 11,156; 307,339; 1,141 |

The other checks held too, and so did the simulation's seeds 1 to 1,000 at that commit.

The longest wait in ms at a coordinator that owed the deadline, and in brackets how often each fault was caused.
An epoch counts for every fault that touches it.

| fault | wait | fault | wait | fault | wait | fault | wait |
| --- | ---: | --- | ---: | --- | ---: | --- | ---: |
| pause-two (1) | 89 | pause-briefly (2) | 1,084 | kill-third (6) | 1,872 | no-majority-minute (1) | 2,286 |
| cut-peers (1) | 123 | kill-follower (1) | 1,106 | loss (2) | 1,942 | pause-third (5) | 2,287 |
| lost-acks (1) | 188 | slow-link (3) | 1,211 | cut-one-link (4) | 1,964 | switch-clock-10s (7) | 2,330 |
| switch-loss (2) | 303 | corrupt-disk (2) | 1,374 | kill-switch (2) | 1,968 | old-disk-while-away (2) | 2,331 |
| torn-write (3) | 688 | full-disk (3) | 1,399 | pause-switch (2) | 2,242 | cut-inbound (3) | 2,356 |
| old-disk (2) | 716 | clock-200ms (3) | 1,516 | pause-minute (2) | 2,243 | cut-third (5) | 2,372 |
| stalled-disk (2) | 794 | empty-disk (3) | 1,667 | cut-outbound (2) | 2,265 | kill-two (3) | 2,375 |
| clock-10s (1) | 919 | kill-leader (3) | 1,667 | cut-home (2) | 2,274 | kill-all (2) | 2,436 |
| pause-follower (1) | 950 | no fault | 1,694 | switch-clock-200ms (1) | 2,280 | flapping (3) | 2,525 |
| pause-leader (1) | 961 | empty-disk-while-away (1) | 1,825 | cut-minority (1) | 2,285 | cut-leader (5) | 2,586 |

## What failed

1. **A coordinator that wakes from a long pause admits as if the network were idle.** In seed 102, 2 s after a
   pause of 66 s, one admitted the greedy query that was refused on every other try. It stated an envelope of 825
   pairs, where the others saw over 200,000, and an uplink cost of 0. A busy switch's uplink then overran, and all 22 of
   that run's epochs that were not `ok` came afterwards. The greedy query was outside its stated envelope, but that
   envelope was not the recent traffic, as promised. The first queries of a run get such envelopes too. Commit
   9fca4b5 keeps the last survey through a pause, but has no test and was not put through the campaign. A
   coordinator that has just started is still blind; a 503 until it has a census should cure that.
2. **Eight more epochs were not `ok`.** Going by the first failure in each: three came straight after a storm, with
   up to 20 answers; in two, a share lacked a third of the switches; in two, a query had outgrown its envelope, which
   is allowed. In the last (seed 101), 23 of 25 degraded answers were not over their envelopes; the blind admission
   of the run's first queries is the suspect.
3. **In a storm a healthy switch can miss revision 0, and sometimes every revision.** All 10 `CONTRIBUTORS` and all
   6 `LATE_REPORTS` failures were in storms, and six of the ten in a storm's first epoch. The first failing answer
   lacked one switch in all but one, which lacked three. A full uplink is the likely cause; it was not traced.
4. **With two of five down, healthy switches can miss revision 0**: 5 of 16 in `cut-minority` (seed 104, no storm; revised
   3.6 s after the close), and 10 of 25 in `kill-two` (seed 106, in a storm). Some shards only. Not traced.

Excused by the checker, but worth knowing: after a minute without a majority (seed 106), one answer's last
revision had only 60% of the healthy switches.

## What is promised, and what checks it

Checks in **bold** were missing, and were added before the run. No existing check was eased.

| promise | check |
| --- | --- |
| An acknowledged query or cancel survives, and is in every list | `QUERY_KEPT` |
| An answer for every epoch of its life and no other, with no gap after an outage | `EVERY_EPOCH`, `LIFETIME` |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past, and the same on a retry | `FIRST_EPOCH`, `LAST_EPOCH` |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE` on streams; **`READABLE`** by GET, where endless 503s would have passed |
| Without a majority: no answer, no `/readyz` 200, no comment line | **`NO_MAJORITY`** |
| Never before the close; `late` marks what was proposed after 3 s | `NOT_EARLY`, `FORM` |
| No revision changes or differs; each is a strict superset | `FINAL`, `REVISIONS` |
| No false 404; a stream resumes anywhere with no gap or repeat, for a slow reader too | `NO_FALSE_404`, `STREAM` |
| A healthy switch is in revision 0 | `CONTRIBUTORS`; **`TWO_DOWN`**, since two failures of five had excused it |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` |
| The three clauses of the bound, over exactly the contributors | `BOUND` |
| `missing`, `threshold`, `status`, the order of keys and the widths agree | `FORM` |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`, `BOUND`, `WHOLE_EPOCHS`, `IDEMPOTENT` |
| `ok` inside the envelope | `OK`; **`OK_TWO_DOWN`** |
| A 201 states the envelope and a 422 the budget; `degraded` only for a wider bound, with a figure | **`EXPLAINED`** |
| A refused query is never saved | `REFUSAL` |
| 64,000 counters and 2 Mbps | `BUDGETS` |
| A coordinator starts from any disk; a wrong clock breaks no other promise | `RECOVERY`, and all the others under those faults |
| 401 without a token; errors are problem documents; a 400 names its field | `REPLIES`; **the field** |
| A comment line every 250 ms | `HEARTBEAT`, which allows 1 s |

The new checks were first tried on the earlier campaign's three records with five voters. `TWO_DOWN` was broken
in 8 of 37 epochs and `OK_TWO_DOWN` in 3 of 23, so seed 106, the one run that had passed, now fails too.

### What `lab check` does not check

| promise | what there is instead |
| --- | --- |
| Budgets on the wire, with resends; the 2.5 MB send buffer | Only the switches' own meters are read |
| `ok` for a query that stays inside its envelope in a storm, or in an epoch without a majority | Nothing. Storms excuse every query, and other epochs none: the envelope itself is not compared |
| A late report's 10 s, from its arrival | A client cannot see arrivals, so the switch gets 10 s more. The simulation times it, through one failure |
| An hour's retention, then 410 | Runs are shorter. Unit tests of the ledger, the store and the API |
| A 422 is final for its key; an offer fits; a reused key is a 409 | Unit tests. The clients never repeat a refusal |
| `delta` of one in a million | [The proof](../docs/accuracy.md). No run is long enough |
| Alerts arrive at least once, in order | `AlertsIT`, through a leader's death |
| Roles, quotas, revocations and the audit log | `AccessTest`, `SwitchPortIT`; without faults |
| Changes of membership, a forced start, backups | `MembershipIT`, `RunbookIT`; without load |
| Streams narrowed by `query`; excerpts; `connected`; clock offsets are shown | Not under faults |
| pcap, IPFIX and live exports are read as stated | The traffic module's tests. Chaos uses generated traffic |
| Loss of power; 4,000 switches | Not on one machine |

The simulation's corrected tests had [their second reading](simulation.md#where-the-test-was-wrong). Two had
become looser than their reasons allowed, and were mended. Seed 6857 therefore fails again.
