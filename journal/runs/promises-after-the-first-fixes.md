# The promises, checked after the first fixes

Someone who wrote none of the code checked [the 75 promises](../../lab/promises/PROMISES.md) from outside, with every node as its own process.
No run on the fixed code lost an acknowledged change, gave a wrong answer, or had a process end by itself.
The runs broke 5 promises. Open bugs that no run met break 29 more, 37 held, and 4 were not checked. One bug is new: [Q-15](../bugs/Q-15-restarted-coordinator-forgets-absent-switches.md).

Fixes were still landing, so the runs are of three commits, and the long ones are not of the last. No run was repeated to make it pass.
The machine has 32 cores and other work ran on it. *Load* is its load average over the run, and *busy* is the share of the run's own cores that was in use.
A run's name stands for `lab/promises/check DIR NAME --seed SEED`, and that script has the full command.

## The new scenarios fail on `71beb445`

Up to three ran at once, on cores that were 64 to 75% busy.

| run | seed | load | result |
| --- | --- | --- | --- |
| `list-failover` | 8101 | 30 to 59 | **failed:** six `ok` answers had the labels of the list's earlier version (R-1) |
| `forced-start` | 8102 | 30 to 46 | **failed:** a query was `ok` without its keys, an id was reused, an answer changed, and so did 27 of 32 stream ids (L-1, L-5) |
| `revoked-coordinator` | 8103 | 30 to 46 | **failed:** both honest coordinators lost a query and the revocation (L-2) |
| `changes-through-a-pause` | 8104 | 38 to 59 | **failed:** six of eight later changes were undone (Q-1) |
| `pipes` | none | 40 to 59 | **failed:** seven `ok` answers were too low, down to 0 of 10,000 packets (I-1, I-3, I-9) |
| `exporters` | none | 32 to 49 | **failed:** 13 wrong `ok` answers (I-2, I-4, I-5, I-7, I-8) |
| `real-exporters` | none | 54 to 76 | **failed:** biflows read half (I-6); also the control, as below |
| `restarted-admission` | 8402 | 53 to 71 | **failed** (Q-15) |

## Scenarios, at `5e8795a5`

That is `9b2ea761` with these tools. Two ran at once on four cores, which were 39 to 69% busy.

| run | seed | load | result |
| --- | --- | --- | --- |
| `forced-start` | 8201 | 32 to 50 | passed |
| `pipes` | none | 32 to 49 | passed |
| `revoked-coordinator` | 8203 | 47 to 60 | passed |
| `exporters` | none | 42 to 60 | passed |
| `list-failover` | 8205 | 36 to 57 | passed |
| `changes-through-a-pause` | 8206 | 36 to 47 | passed |
| `real-exporters` | none | 29 to 41 | **failed** by a mistake in the check, described below; no answer was wrong |
| `pipe-in-outage` | none | 29 to 38 | passed |
| `alert-outage` | 8209 | 30 to 44 | passed |
| `restore` | 8210 | 30 to 39 | passed |
| `revoked-stream` | 8211 | 39 to 64 | passed |
| `switch-clocks` | 8212 | 46 to 101 | passed |
| `list-again` | 8213 | 64 to 100 | passed |
| `retire` | 8214 | 70 to 105 | passed |
| `rolling-restart` | 8215 | 58 to 105 | **failed** after two restarts and after three (PF-2) |
| `list-outage` | 8216 | 50 to 76 | **failed:** `no_data` after four of five pauses (PF-3) |

The check of live input first excused a `missing` switch everywhere. It was made to demand the switches that have no fault, and so demanded softflowd's for an epoch that began before softflowd's first export was due.
That epoch is `missing` at `71beb445` too. The check now demands that switch from the next epoch on.

The stalled exporters give no wrong answer because their switches are `missing`. In two of those scenarios that now also covers epochs which `71beb445` had right: one for a paused switch, and two around a change of rate.

## Faults under load, at `52eb4e78`

Two ran at once, on four cores each. A short scenario and a build shared those cores at low priority for about four minutes.

| run | seed | load | busy | result |
| --- | --- | --- | --- | --- |
| `chaos-3`, 39 faults | 8301 | 43 to 76 | 57% | `lab check` passed, with 49,861 answers and revisions. **Failed,** since three healthy switches never reached some epochs of two long outages (PF-5) |
| `chaos-live`, 18 faults | 8302 | 44 to 70 | 56% | **failed** `ENVELOPE_COVERS`, with 15 of 420 envelopes too low (PF-6), and `SAMPLES` in 1 of 10 (Q-15) |
| `chaos-5`, 39 faults | 8303 | 16 to 76 | 60% | **failed** `CONTRIBUTORS` in 1 of 126 epochs, in a storm just after `kill-all` (PF-4). One switch never reached nine epochs of `no-majority-minute` (PF-5) |
| `recorder-3`, 21 faults | 8304 | 20 to 51 | 43% | **failed** `LIST_SWITCHES` in 9 of 582, all after one `kill-all` (PF-3) |
| `restarted-admission` | 8401 | 52 to 56 | 74% | **failed** (Q-15) |

These failures were matched to known bugs by their circumstances, and not traced. The miss of revision 0 in seed 8303 may owe something to the shared machine.
The longest wait that the deadline covers was 2,755 ms. The fullest second of any switch on the wire had 236,129 bytes.

In seed 8303 the last resort also answered epochs that closed as a majority was returning. One was `no_data` for all 266 queries at 4.6 s, and revisions then added every switch.
Commit `ba0adf6a` has since made an epoch that closed in an outage wait for a whole merge, but a later run met a like case.

## At `648a36c4`

Three scenarios ran at once on four cores, beside one longer run on four others.

| run | seed | load | result |
| --- | --- | --- | --- |
| `list-failover` | 8501 | 14 to 26 | passed |
| `exporters` | none | 15 to 26 | passed |
| `forced-start` | 8503 | 15 to 26 | passed |
| `revoked-coordinator` | 8504 | 15 to 18 | passed |
| `pipes` | none | 14 to 18 | passed |
| `changes-through-a-pause` | 8506 | 13 to 26 | passed |
| `real-exporters`, with the corrected check | none | 13 to 26 | passed |
| the command of `recorder-5`, with `--faults 10` | 8601 | 21 at its start, 13 at its end | passed, with 1,378 answers and revisions |
| the command of `chaos-5`, with `--faults 6 --kinds kill-all,flapping,kill-two` and no meter on the wire | 8801 | 24, at most 34 | `lab check` passed, with 8,977 answers and revisions; but see below |
| `overload`, alone on eight cores | 8701 | 11 to 32 | **failed,** only because admission refused 2 of the 500 queries. Every answer was `ok`, had all 200 switches, and was read within 1,827 ms |

In seed 8801 an epoch closed within half a second of the majority's return from `kill-all`. The last resort answered all 240 queries with `no_data` at 2.6 s, and revision 1 had every switch at 8.2 s.
`lab check` excuses that epoch, since it lacked a majority. It is a cost of the fix for K-4, and five coordinators that had just started shared four cores with the switches. The same seed was not run on `71beb445`.

`overload` was then run on `71beb445` with the same seed, at a load of 11 to 43. It refused 3 of the 500, so the refusals are not new, and they break no promise. It **failed** with 4,473 answers missing, and none at all in its last nine epochs (K-3).

## Each promise

| promise | verdict | bugs |
| --- | --- | --- |
| P13 | **broken** in these runs | PF-4 and PF-5; also open: K-3, K-16, R-10 |
| P14 | **broken** in these runs | PF-3; also open: K-13 |
| P15 | **broken** in these runs | PF-2; also open: K-11 |
| P35 | **broken** in these runs | PF-6 and Q-15 |
| P55 | **broken** in these runs | Q-15 |
| P1 | **broken** by an open bug; no run met it | L-2 |
| P2 | **broken** by an open bug; no run met it | L-2, L-17 |
| P3 | **broken** by an open bug; no run met it | K-3 |
| P4 | **broken** by an open bug; no run met it | L-13 |
| P5 | **broken** by an open bug; no run met it | L-13 |
| P6 | **broken** by an open bug; no run met it | K-1 |
| P7 | **broken** by an open bug; no run met it | L-2, L-17 |
| P8 | **broken** by an open bug; no run met it | K-16, R-3, K-3, R-10 |
| P9 | **broken** by an open bug; no run met it | K-3, R-3, R-10, K-16 |
| P11 | **broken** by an open bug; no run met it | L-5 |
| P17 | **broken** by an open bug; no run met it | L-13, S-11 |
| P19 | **broken** by an open bug; no run met it | K-2, S-11 |
| P21 | **broken** by an open bug; no run met it | K-2 |
| P22 | **broken** by an open bug; no run met it | R-1 |
| P23 | **broken** by an open bug; no run met it | S-11, I-16 |
| P24 | **broken** by an open bug; no run met it | I-9 |
| P32 | **broken** by an open bug; no run met it | Q-15 |
| P33 | **broken** by an open bug; no run met it | Q-7, Q-8, Q-9, K-12, K-7, S-7 |
| P40 | **broken** by an open bug; no run met it | PF-7 |
| P41 | **broken** by an open bug; no run met it | PF-7 |
| P53 | **broken** by an open bug; no run met it | K-2, I-3, I-5, I-7, I-8, I-9, I-16 |
| P54 | **broken** by an open bug; no run met it | K-2 |
| P56 | **broken** by an open bug; no run met it | PF-2, K-11, I-17 |
| P61 | **broken** by an open bug; no run met it | PF-2 |
| P62 | **broken** by an open bug; no run met it | L-5 |
| P67 | **broken** by an open bug; no run met it | K-7 |
| P68 | **broken** by an open bug; no run met it | L-2 |
| P71 | **broken** by an open bug; no run met it | K-8 |
| P72 | **broken** by an open bug; not checked | K-8 |
| P10, P12, P16, P18, P20, P25, P26, P27, P28, P29, P30, P31, P34, P36, P37, P39, P43, P44, P45, P46, P47, P48, P49, P50, P51, P52, P57, P58, P59, P60, P63, P64, P65, P66, P70, P73, P75 | held | |
| P38, P42, P69, P74 | not checked | |

"Held" means that no run broke it, on 4 to 15 switches (200 in `overload`), and that no open bug is known to. Some were checked only in part.
P20 was checked without the spread flood, P51 for its peaks, P52 without the console, and P73 without a first build. P57 and P66 met only the bad input and attacks that these runs have.

**Not run:** `chaos-storms`, `recorder-clocks`, `lab/plant`, the seeds of the earlier check, 4,000 switches, and changes of members under load. So P17 was checked with coordinators' clocks at most 10 s off.
