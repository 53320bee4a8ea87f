# The promises on the new paths

The checker wrote none of the product. Every node was its own process. Every run is below, but for one that was moved to other cores before its cluster started, and every seed was new unless its row says otherwise.
Other work shared the machine's 32 cores throughout. A count of answers includes their revisions.

**No run lost data or gave a wrong answer,** but for the three limits of live input that `open-inputs` is made to show.

## On the final code

| run | commit | seed | cores; busy | load | verdict |
| --- | --- | --- | --- | --- | --- |
| `recorder-queries-3` | `66b090ad` | 291331 | 3; 77% | 60 to 118 | **Failed** after all coordinators were killed: windows were read after 7 s in one epoch (W-1), and a query on a changing list has `no_data` for good in four ([PF-3](../bugs/PF-3-outage-after-a-list-change.md)). All else held, in 21 faults and 6,714 answers |
| `long-windows` | `66b090ad` | 291332 | 3; 81% | 69 to 107 | Passed |
| `sparse-traces` | `66b090ad` | 905018 | 2; 70% | 32 to 72 | Passed |
| `restore` | `66b090ad` | 905019 | 2; 74% | 30 to 44 | Passed |
| `kill-everything` | `66b090ad` | 905020 | 2; 81% | 38 to 42 | Passed |
| `rolling-restart` | `66b090ad` | 905021 | 2; 68% | 25 to 46 | Passed |
| `list-failover` | `66b090ad` | 905022 | 2; 57% | 13 to 37 | Passed |
| `exporters` | `66b090ad` |  | 2; 44% | 10 to 23 | Passed |
| `pipes` | `66b090ad` |  | 2; 51% | 20 to 33 | Passed |
| `edits` | `66b090ad` | 905025 | 2; 83% | 19 to 48 | Passed |
| `forced-start` | `66b090ad` | 905026 | 2; 54% | 43 to 61 | Passed |
| `alert-outage` | `66b090ad` | 905027 | 2; 50% | 45 to 70 | Passed |
| `send-buffer` | `66b090ad` | 905028 | 2; 33% | 35 to 55 | **Failed** its own premise: the reports were too small to fill a buffer, which reached 1.7 MB. So it did not test the limit |
| `batch` | `66b090ad` | 905029 | 2; 83% | 20 to 47 | Passed |
| `attack-traces` | `66b090ad` | 905030 | 2; 56% | 6 to 20 | Passed |

[An hour's soak](soak.md#on-the-new-paths) of that code kept memory, disk and wait flat. It **failed** its limit of 10 s for an answer, while it was starved on two cores.

## What was not checked

Of 56 kinds of run, 15 gave a verdict on the final code, and 26 more only before the last changes. No `lab chaos` of this check ran on the final code, and no run had five coordinators.
These 15 gave none: `chaos-5`, `chaos-storms`, `recorder-3`, `recorder-5`, `recorder-clocks`, `overload`, `chaos-changes`, `chaos-histories`, `offers`, `offers-with-room`, `mitigation`, `attack-sflow`, `recorder-queries-5`, `deployment`, `demo`.

## The promises that are still broken

Open bugs break 13 of [the 98](../../lab/promises/PROMISES.md): P8, P9, P13, P14, P15, P33, P35, P41, P48, P56, P67, P92 and P98. They are about time, contributors, envelopes, the uplink's budget and a stolen key. P61 is withdrawn for voters.
These runs broke P8, P13, P14, P15, P33, P56, P92 and P98.

Ids above P75 on this page are those of the list at `43ab4b1a`. In the present list they are: P76 → P117; P77 → P118, P133; P78 → P119, P120; P79 → P121; P80 → P122, P123; P81 → P124, P125; P82 → P101, P126; P83 → P101; P84 → P127, P128; P85 → P129; P86 → P100; P87 → P141; P88 → P143; P89 → P147; P90 → P82; P91 → P79; P92 → P95; P93 → P162; P94 → P112, P161; P95 → P153, P159; P96 → P88; P97 → P151; P98 → P130.

## Before the last changes

| run | commit | seed | cores; busy | load | verdict |
| --- | --- | --- | --- | --- | --- |
| `forced-start` | `b3b961e4` | 294086 | 6; 91% | 20 to 125 | Passed |
| `pipes` | `b3b961e4` |  | 6; 92% | 20 to 93 | Passed |
| `recorder-queries-3` | `b3b961e4` | 773420 | 6; 85% | 20 to 230 | **Failed** `CONTRIBUTORS` in 2 epochs (finding 1), and `ALERT_ONCE` and `ALERT_RESOLVED` for one key (change 1). 21 faults, 6,919 answers |
| `exporters` | `b3b961e4` |  | 6; 85% | 93 to 143 | Passed |
| `revoked-coordinator` | `b3b961e4` | 294087 | 6; 86% | 125 to 143 | **Failed** by the tool's fault (change 2) |
| `open-inputs` | `b3b961e4` |  | 6; 91% | 128 to 229 | **Failed** by I-17, and by the limits I-5, I-16 and K-2, which it is made to show. Its control and the late drops passed |
| `sparse-traces` | `b3b961e4` | 867946 | 6; 90% | 131 to 230 | Passed |
| `real-exporters` | `b3b961e4` |  | 6; 87% | 203 to 230 | Passed |
| `long-windows` | `b3b961e4` | 867947 | 6; 80% | 175 to 219 | Passed |
| `pipe-in-outage` | `b3b961e4` |  | 6; 84% | 194 to 219 | Passed |
| `list-outage` | `b3b961e4` | 294088 | 6; 77% | 175 to 203 | Passed |
| `edits` | `b3b961e4` | 867948 | 6; 79% | 189 to 203 | **No verdict.** The new script's query was rightly refused. Its epsilon was then raised |
| `batch` | `b3b961e4` | 867949 | 6; 96% | 79 to 219 | **Failed** by the tool's fault (change 3). Each of 245 queries was saved once |
| `chaos-3` | `b3b961e4` | 773421 | 6; up to 100% | 47 to 219 | **Failed** `DEADLINE`, `OVERDUE`, `CONTRIBUTORS`, `LATE_REPORTS` and `OK` (finding 1). 45 faults, 78,006 answers |
| `list-again` | `b3b961e4` | 294089 | 6; 93% | 183 to 219 | Passed |
| `retire` | `b3b961e4` | 294090 | 6; up to 100% | 79 to 219 | Passed |
| `aggregators` | `b3b961e4` | 867950 | 6; 97% | 88 to 164 | **Stopped, with one case broken:** a restart took over 60 s (finding 1) |
| `edits` | `674182de` | 858790 | 6; 83% | 72 to 112 | Passed |
| `revoked-coordinator` | `674182de` | 858791 | 6; 73% | 88 to 112 | Passed |
| `chaos-windows` | `674182de` | 401822 | 4; 63% | 32 to 79 | **Failed** `DEADLINE` in one epoch (finding 2). 18 faults, 10,222 answers |
| `late-alert` | `674182de` | 223526 | 2; 62% | 43 to 69 | Passed. This is the seed that failed before A-30 was fixed |
| `slow-forced-start` | `674182de` | 556938 | 2; 47% | 35 to 51 | Passed |
| `fast-forced-start` | `674182de` | 556939 | 2; 59% | 33 to 38 | Passed |
| `restarted-admission` | `674182de` | 556940 | 2; 77% | 32 to 57 | Passed |
| `shared-process` | `674182de` | 556941 | 2; 62% | 57 to 79 | Passed |
| `revoked-stream` | `674182de` | 556942 | 2; 52% | 48 to 64 | Passed |
| `chaos-live` | `674182de` | 401823 | 4; 82% | 48 to 94 | **Failed** `DEADLINE` and `CONTRIBUTORS` in one epoch (finding 1), and `LATE_REPORTS` and `EXPORTS` in five (finding 3). 18 faults, 21,353 answers |
| `changes-through-a-pause` | `674182de` | 556943 | 2; 63% | 57 to 77 | Passed |
| `problems` | `674182de` | 556944 | 2; 61% | 56 to 94 | Passed |
| `many-keys` | `674182de` | 556945 | 2; 61% | 56 to 75 | **Failed** by Q-7, which it is made to show |
| `prompt-forced-start` | `674182de` | 629421 | 2; 49% | 29 to 71 | Passed |
| `batch` | `60bb4fd1` | 147381 | 2; 89% | 20 to 91 | Passed |
| `switch-clocks` | `60bb4fd1` | 147382 | 2; 68% | 56 to 70 | Passed |
| `members` | `60bb4fd1` | 147383 | 2; 67% | 43 to 57 | Passed |
| `tutorial` | `60bb4fd1` |  | 2; 88% | 62 to 72 | Passed |
| `aggregators` | `60bb4fd1` | 687882 | 4; 81% | 36 to 80 | Passed |
| `notices` | `60bb4fd1` | 640477 | 2; 96% | 67 to 80 | Passed: none of 31 notices was false. With a fault every 5 s, half of them to all switches, 8 of 20 floods had no alert by its end |
| `command-line` | `60bb4fd1` | 640478 | 2; 83% | 26 to 70 | Passed |
| `demo` | `60bb4fd1` |  | 4; 54% | 26 to 73 | **Stopped** after 101 s, to free the cores |

## Findings

1. **Coordinators that are cold and short of processor time miss the deadline, or answer without healthy switches** ([R-10](../bugs/R-10-cold-switches-starve-coordinators.md)).
   At first we ran three clusters on six cores, which was too many. All of `chaos-3`'s failures came in the eight minutes before 18:21, and its last 30 faults, with more room, broke nothing. Every missing switch came in a revision.
   A new cluster is the weakest: twice its first merge, of 3 and of 15 queries, took over 2.3 s and gave `no_data`.
2. **After an outage, windows were read 3.6 s after the close,** while the epoch's other answers were proposed within 1.3 s. That is [W-1](../bugs/W-1-window-waits-for-its-backlog.md), which only the simulation had shown.
3. **While two of three voters' clocks were ten minutes ahead, three epochs lost their live pipes for good, and two their flow exports.** We take this to be [S-11](../bugs/S-11-steadily-wrong-clock.md)'s rule, by which a live switch that disagrees with the voters distrusts its own clock.
   The contract lets wrong clocks cost contributors, so no promise is broken. `lab check` is stricter, and was left so: `--live` with `clock-majority` can fail again.
4. After all coordinators were killed, an alert that a notice had fired went to Alertmanager again with a start 5 s later.
5. A repeated 422 has no offer and no figures, only its budget. A client that lost the first reply must ask again under a new key.

## The check can still fail

`lab/plant` at `60bb4fd1` caught all five defects that it was given, of nine.

| defect | caught by |
| --- | --- |
| `1-saved` | `EVERY_EPOCH`, 802 of 3,577 |
| `2-final` | `FINAL`, 19 of 4,788 |
| `3-accurate` | `BOUND`, 638 of 1,463 |
| `3-merged` | `lab bench`, with 86 wrong answers |
| `4-retried` | `IDEMPOTENT`, 1,512 of 1,513 |

No defect was planted for the Python tools.

## Changes to the check

The runs `batch`, `edits`, `long-windows`, `aggregators`, `sparse-traces`, `chaos-windows` and `notices` are new, and so are P90 to P98. The soak has the new kinds of query, edits and alerts, and judges the wait.
P8, P21, P33 and P53 follow the contract's new words. P61 is in its first words again, since the contract did not change it, and is marked as withdrawn for voters.

Three checks were wrong, and were replaced:

1. The recorder took an alert at Alertmanager to be its labels and its start. Alertmanager knows only the labels, and merges an alert into one that still fires. The recorder now does the same. One that fires after a resolve is still a second incident. The same record then held both checks.
2. `revoked-coordinator` waited for the revoked coordinator to be ready. A new cluster now needs a switch's clock, and the switches refuse that one. The scenario waits for it to lead instead, and asserts the same of the others.
3. The new `batch` compared the envelopes of repeated 422s, which nothing promises (finding 5). It now compares their statuses and budgets, and the whole of each 201.

A second reader found 2 as strict, 3 sound, and the rest only stricter. Change 1 is not quite as strict: it no longer notices that an alert's start moves (finding 4), which no page promises.
