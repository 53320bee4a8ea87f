# The promises, after the redesigns of the two paths

The checker wrote none of the report path, the packet path, windows, labels or notices, but did write incidents. [The list](../../lab/promises/PROMISES.md) gained rows for the new kinds of query, and the recorder counts those again from the contract's words alone.
Every node was its own process. Other work shared the machine's 32 cores throughout. **This is a part of the check.** Runs that are not below were not made.

| run | commit | seed | cores; load | verdict |
| --- | --- | --- | --- | --- |
| `recorder-3` | `0f1b7579` | 757938 | 2, shared with builds; 29 to 62 | **Failed** `DEADLINE`, `CONTRIBUTORS` and `RECOVERY`, and ended after one fault. No wrong answer |
| `rolling-restart` | `0f1b7579` | 757939 | the same | **Stopped, with one case broken.** Restarts were so slow that the report came 50 s late, where 30 are promised. Two cases held |
| `attack-sflow` | 15:04, before a rebase | 198347 | 2; 104 to 165 | **No verdict.** The script asked for more accuracy than its samples allow, and was rightly refused |
| `recorder-queries-3` | the same | 198348 | 2; 57 to 111 | **Failed** `DEADLINE`, `CONTRIBUTORS`, `RECOVERY`, `EVERY_EPOCH`, `EXPIRES` and `ROLES`, and ended after two faults. No wrong answer in 2,758 |
| `attack-sflow` | 15:14, before a rebase | 717403 | 2; 34 to 49 | **Failed:** an incident began 6 s late |
| `recorder-queries-3` | `c79af8a1` | 351254 | 4; 26 to 57 | Passed: 21 faults, 5,878 answers, 899 windows counted again, 54 edits, 198 notices |
| `attack-traces` | `c79af8a1` | 351255 | 4; 33 to 71 | **Failed:** a peak of 221 Gbps for 200 |
| `recorder-3` | 16:01, before a rebase | | 4 | Stopped in its set-up, to free the cores |
| `attack-traces`, `attack-sflow` | `b0a663af` | 355651, 355652 | 4 for both; 34 to 85 | Passed, after [the fixes](../incidents.md#measured) |
| `recorder-queries-3` | `22cea3cd` | 637322 | 4; 14 to 81 | **Failed** `ALERT_NOT_EARLY` and `ALERT_ONCE`, for three keys of one rule. All else held, in 21 faults and 5,585 answers |
| `chaos-changes` | `22cea3cd` | 637323 | 4; 13 to 28 | Passed |
| `rolling-restart`, `restore`, `kill-everything`, `list-failover` | `22cea3cd` | 223524, 223525, 223527, 223528 | 3; 13 to 54 | Passed |
| `late-alert` | `22cea3cd` | 223526 | 3; 13 to 18 | **Failed:** one flood of 37 fired twice |

## What the failures showed

- Seven to nine JVMs on two cores miss the deadline before any fault, and take over a minute to restart. That is [R-10](../bugs/R-10-cold-switches-starve-coordinators.md).
- In that state, the epochs of an outage were published 100 s after the majority returned, since each election put the backlog off. Windows are answered in order, so they had no answer meanwhile, and were still 30 s behind at the end.
- After a failover, a new notice fired a key before the old leader's early alert had been taken over, and that one was then resolved in mid-flood. `da66c2de` fixed it, with a test in `AlertDeliveryTest`. **No run followed that commit.**
- In `late-alert`, a flood's last epoch came in a revision just after its alert had been resolved, and while that epoch's own hold-down was still running. That fires a new alert by design, since the flood may be going on ([A-30](../bugs/A-30-late-revision-raises-an-ended-flood.md)).
  P71 allows no second alert, so the two disagree. The scenario is unchanged, and can fail again.
- Replacing another owner's list without a column that a query needs got a 422, where a 403 is due. That is fixed.
- The recorder's traces are dense, so it missed a wrong answer of that time: a slow trace's whole first batch counted in one epoch. Tests on real processes found it, and `23a66031` fixed it.
