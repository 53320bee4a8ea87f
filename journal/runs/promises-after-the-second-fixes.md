# The promises, checked after the second fixes

Someone who wrote none of the code checked [the 75 promises](../../lab/promises/PROMISES.md) again, from outside, with every node as its own process.
No run lost an acknowledged change, gave a wrong answer, or had a process end by itself. One run lost three epochs of a busy switch's reports.
The runs broke 3 promises, one of them only on full cores. Open bugs that no run met break 19 more, 47 held, and 6 were not checked.

Two bugs are new. [PF-12](../bugs/PF-12-restarted-coordinator-stores-nothing.md) is what the fix of PF-5 left. [PF-13](../bugs/PF-13-reply-names-an-epoch-that-moves.md) came with the fix of PF-3.

## The runs

Fixes were still landing, so the runs are of several commits. No run was repeated to make it pass. A name stands for `lab/promises/check DIR NAME --seed SEED`.
The machine has 32 cores and other work ran on it. *Load* is its load average, and *busy* is the share of the run's five cores that was in use, by up to three runs at once.

| run | seed | commit | load | busy | result |
| --- | --- | --- | --- | --- | --- |
| `chaos-3`, 39 faults | 7301 | `e4b34183` | 38 to 116 | 77% | **failed** `LATE_REPORTS` in 3 epochs (PF-12), and `DEADLINE` and `CONTRIBUTORS` in one more, on full cores |
| `forced-start` | 9101 | `e4b34183` | 56 to 76 | 53% | passed |
| `rolling-restart` | 8215 | `e4b34183` | 56 to 88 | 80% | passed; this seed failed in the last check |
| `chaos-changes`, 12 faults | 9102 | `e4b34183` | 43 to 88 | 80% | passed |
| `pipes` | none | `e4b34183` | 43 to 72 | 73% | passed |
| `exporters` | none | `e4b34183` | 54 to 82 | 89% | passed |
| `chaos-live` | 8302 | `e4b34183` | 73 to 115 | 94% | **no verdict:** stopped by hand at its fifth fault, since it starved the other two runs |
| `recorder-3`, 21 faults | 8304 | `e4b34183` | 33 to 116 | 78% | **failed** `CONTRIBUTORS` in one epoch, on full cores |
| `chaos-live`, 18 faults | 8302 | `254546e0` | 23 to 52 | 72% | passed; this seed failed in the last check |
| `recorder-clocks`, 3 faults | 9103 | `254546e0` | 23 to 52 | 71% | **failed** `LIST_KEPT` in 1 of 2,971, as below |
| `lab/plant` with `3-accurate`, `4-retried` and `2-final` | 1 | `254546e0` | | | all three defects were caught |
| `chaos-storms`, 36 faults | 7305 | `6c927813` | 23 to 46 | 57% | **failed** `CONTRIBUTORS` in 1 of 69 epochs (PF-4) |
| `chaos-5`, 39 faults | 9105 | `1747ae9d` | 12 to 42 | 64% | passed |
| `recorder-3`, 21 faults | 9109 | `f965954c` | 12 to 35 | 56% | **failed** `LIST_SWITCHES` in 9 of 636 (PF-3) |
| `forced-start` | 9106 | `f965954c` | 28 to 34 | 70% | passed |
| `pipes` | none | `f965954c` | 24 to 31 | 55% | passed |
| `rolling-restart` | 9107 | `f965954c` | 12 to 30 | 61% | passed |
| `exporters` | none | `f965954c` | 26 to 35 | 51% | passed |
| `revoked-coordinator` | 9108 | `f965954c` | 27 to 42 | 61% | passed |
| the command of `chaos-3`, with `--kinds cut-one-link --faults 10` and without `wire_meter.py` | 7301 | `f965954c` | 20 to 42 | 39% | passed, with every switch within 1,232 ms. It does not undo the failure on full cores |
| the same, with `--kinds kill-leader,pause-leader,pause-switch,slow-link --faults 6` | 9110 | `b1ebae5d` | 12 to 23 | 43% | passed. It is the only run with `ba4c6086`, which changed the timing of merges |

The fullest second of any switch on the wire had 234,205 bytes.

## The failures

- **PF-12, seed 7301.** A busy switch was connected to two restarted coordinators that stored nothing. It is in no revision of three epochs. The minute without a majority, which showed PF-5 on this seed, cost no switch.
- **PF-4, seed 7305.** It failed as it first did, in a storm 7 s after an outage. The cores were under 60% busy, and no link was narrow.
- **PF-3, seed 9109.** All coordinators were killed between a list's saving and its reply. For one epoch its queries never got three switches of six.
- **On full cores, seed 7301.** One link was cut just after a storm's close, and the leader changed. The answers took 4,086 ms, and revision 0 lacked up to 8 switches of 15.
- **On full cores, seed 8304.** Another cluster was starting. One epoch was `no_data` in revision 0 for every query. Both of these were matched to R-10 by their circumstances, and not traced.
- **`LIST_KEPT`, seed 9103.** A `GET` showed a version as `pending`, with an earlier first epoch than it got. Its request had not been answered yet, and that reply was right. Reading the code then led to PF-13.

The last of these is no breach, so **the recorder was changed after it failed**: a version that says `pending` and is not yet acknowledged may show an earlier epoch. An acknowledged epoch still may not move.
The same record passes the changed check. A second reader found the change sound: it excuses only a version that says `pending` and was not yet acknowledged when the `GET` was sent, so an epoch that moves after its reply, as in PF-13, still fails.

In seed 9105 one epoch closed about as the majority returned, and some of its answers had 1 switch of 15 in revision 0. Revisions had the rest by 8.1 s. `lab check` asks nothing of revision 0 in an epoch that began without a majority.

## The changes to `lab check` since the last check

They were read for excuses that the contract does not allow. For the kinds of fault that it had before, nothing is excused that was checked then. The excuses for new queries, and for late reports in most outages, are gone. Three allowances are wider than the contract:

- After all coordinators were down for over 10 s, a switch that says that it dropped an epoch is excused. Those seconds run until a coordinator is *ready*, so this can hide PF-12 after `kill-all`. A drop at any later time in the run counts too.
  `lab/promises/check` still fails such a run, by the column `in last`.
- After an outage, a revision has 40 s from the majority's return, where the contract gives 10 s from the report's arrival.
- In `forced-start`, answers may be absent or 410 until the fault ends, which is some seconds after the new history has begun. The contract lets only what the lost disks held go.

## Each promise

| promise | verdict | bugs |
| --- | --- | --- |
| P8 | **broken** in these runs | R-10, on full cores; also open: K-16, K-3 |
| P13 | **broken** in these runs | PF-4 and PF-12, and R-10 on full cores; also open: K-3, K-16, I-22 |
| P14 | **broken** in these runs | PF-3; also open: L-19 |
| P1 | **broken** by an open bug; no run met it | L-2 |
| P2 | **broken** by an open bug; no run met it | L-2 |
| P4 | **broken** by an open bug; no run met it | L-19 |
| P6 | **broken** by an open bug; no run met it | K-1 |
| P7 | **broken** by an open bug; no run met it | L-2 |
| P9 | **broken** by an open bug; no run met it | K-3, R-10, K-16 |
| P15 | **broken** by an open bug; no run met it | K-11 |
| P17 | **broken** by an open bug; no run met it | S-11, L-19 |
| P19 | **broken** by an open bug; no run met it | K-2, S-11, I-18, I-20, I-16, I-5, I-9 |
| P21 | **broken** by an open bug; no run met it | K-2, I-18, I-20, I-16, I-5, I-9, S-11 |
| P23 | **broken** by an open bug; no run met it | S-11, I-16, I-19 |
| P25 | **broken** by an open bug; no run met it | PF-13 |
| P33 | **broken** by an open bug; no run met it | Q-7, Q-8, Q-9, K-12, K-7, S-7 |
| P35 | **broken** by an open bug; no run met it | PF-6 |
| P53 | **broken** by an open bug; no run met it | K-2, I-5, I-9, I-16, I-18, I-19, I-20 |
| P54 | **broken** by an open bug; no run met it | I-18, I-19 |
| P56 | **broken** by an open bug; no run met it | K-11, I-17 |
| P67 | **broken** by an open bug; no run met it | K-7 |
| P68 | **broken** by an open bug; no run met it | L-2 |
| P3, P5, P10, P11, P12, P16, P18, P20, P22, P24, P26, P27, P28, P29, P30, P31, P32, P34, P36, P37, P39, P40, P41, P43, P44, P45, P46, P47, P48, P49, P50, P51, P55, P57, P58, P59, P60, P61, P62, P63, P64, P65, P66, P70, P71, P73, P75 | held | |
| P38, P42, P52, P69, P72, P74 | not checked | |

"Held" means that no run broke it, on up to 25 switches, and that no open bug is known to. Some were checked only in part.
P20 was checked without the spread flood, P51 for its peaks, P61 for restarts, P62 without a backup, and P73 without a first build. P57 and P66 met only the bad input and attacks that these runs have.

**Not run:** `overload`, `recorder-5`, `chaos-histories`, `real-exporters`, `pipe-in-outage`, the scenarios that the table does not name, 4,000 switches, and changes of members under load.
