# The promises, checked after the report path was rewritten

Someone who wrote none of the system listed its promises again, added the checks that were missing, and ran [the fault campaign](../fault-tests.md) once at **c38301e**.

**Only three of its nine runs passed. Healthy switches missed revision 0 in 7 of 1,138 epochs, and in five runs over 2% of the first envelopes were too low.**
One of two runs on live input failed the second way too. Neither failure has been fixed.
In the campaign's 351 faults nothing was lost, changed, counted twice, outside its bound, degraded inside its envelope or late. The longest wait was 2,642 ms.

The check of first envelopes is new. Without it five runs would have passed, against six [before the rewrite](fault-check-before-the-rewrite.md), which had two late epochs and lacked switches in five.

## The runs

```
sudo lab/campaign DIR 9 101 9
./highwater lab chaos --dir DIR --live --seed 1 --workload wide,switches=9,load=0.1 --queries 100 \
  --kinds kill-leader,pause-switch,kill-switch,pause-leader,kill-all
./highwater lab chaos --dir DIR --live --seed 2 --workload wide,switches=9,load=0.1 --queries 100 \
  --kinds pause-leader,pause-switch --faults 16
```

- The campaign has the seeds of the earlier rounds, 25 switches, and all 39 kinds of fault in each run. No run was repeated, and no check was changed afterwards.
- All nine ran at once on a 32-core AMD EPYC VM, and the live runs beside them, one after the other. The load average was 45, and 97 at most.
  The processors were about 60% busy over a minute. The nine clusters' storms fall in the same epochs.
- Commits after c38301e were not checked. Nor were 4,000 switches, or separate machines.

| seed | voters | traffic | admitted | answers | longest wait, ms | `lab check` |
| --- | --- | --- | --- | ---: | ---: | --- |
| 101 | 3 | `wide`, load 0.25 | 700 of 1,269 | 41,418 | 1,905 | **failed**: `CONTRIBUTORS`, `ENVELOPE_COVERS` (2.4% too low) |
| 102 | 5 | `wide`, load 0.25 | 696 of 1,269 | 40,958 | 2,642 | passed |
| 103 | 3 | `demo` | 1,075 of 1,263 | 69,938 | 1,914 | **failed**: `CONTRIBUTORS`, `ENVELOPE_COVERS` (2.5%) |
| 104 | 5 | `demo` | 1,080 of 1,248 | 71,298 | 1,906 | **failed**: `ENVELOPE_COVERS` (2.5%) |
| 105 | 3 | `demo`, load 0.5 | 1,127 of 1,240 | 74,572 | 2,075 | **failed**: `ENVELOPE_COVERS` (2.6%) |
| 106 | 5 | `demo`, load 0.5 | 1,100 of 1,235 | 72,698 | 1,882 | passed |
| 107 | 3 | `wide`, load 0.25 | 644 of 1,254 | 38,228 | 2,108 | **failed**: `CONTRIBUTORS` |
| 108 | 5 | `wide`, load 0.25 | 668 of 1,237 | 40,377 | 1,869 | passed |
| 109 | 3 | `demo` | 1,087 of 1,234 | 69,814 | 1,840 | **failed**: `CONTRIBUTORS`, `ENVELOPE_COVERS` (3.6%) |
| live, 1 | 3 | `wide`, 9 switches | 184 of 193 | 1,705 | 999 | passed |
| live, 2 | 3 | `wide`, 9 switches | 319 of 341 | 4,339 | 1,771 | **failed**: `ENVELOPE_COVERS` (4.4%) |

The longest waits were after `kill-two` (2,642 ms), `old-disk-while-away` (2,132) and `loss` (2,108). With no fault it was 1,232.
Nobody owes the deadline without a majority: such epochs were read up to 87 s after their close.

The first live run is the one that [once stalled for 22 s](../log-transport.md#a-coordinator-that-heard-the-leader-and-could-not-call-it) after its leader was paused.
The stall did not recur in the 18 pauses of a leader here. That is weak evidence for its fix, since 14 pauses before the fix had not reproduced it either.

## What is promised, and what was found

The counts are the campaign's, but for `EXPORTS`.

| promise | check | broken | of |
| --- | --- | ---: | ---: |
| An acknowledged query or cancel survives, and is in every list | `QUERY_KEPT` | 0 | 2,076,184 |
| An answer for every epoch of its life and no other | `EVERY_EPOCH`; `LIFETIME` | 0 | 519,301; 669,923 |
| `first_epoch` is after the request and within 10 s; `last_epoch` is not in the past | `FIRST_EPOCH`; `LAST_EPOCH` | 0 | 8,177; 15,861 |
| Readable within 3 s at each caught-up coordinator with a majority | `DEADLINE`; `READABLE` | 0 | 4,080; 110,715 |
| Nothing is published without a majority, and overdue answers follow its return | `NO_MAJORITY`; `OVERDUE` | 0 | 117,512; 248 |
| Never read before the close, or before its own `published_at_ms` | `NOT_EARLY`; `PUBLISHED_AT` | 0 | 669,923 each |
| No revision changes or differs; each is a strict superset | `FINAL`; `REVISIONS` | 0 | 936,000; 150,622 |
| No false 404; a stream resumes anywhere with no gap or repeat | `NO_FALSE_404`; `STREAM` | 0 | 304,028; 670,011 |
| A healthy switch is in revision 0, through one failure | `CONTRIBUTORS` | **7** | 1,099 |
| And through two of five | `TWO_DOWN` | 0 | 39 |
| A report up to 30 s late is in a revision within 10 s | `LATE_REPORTS` | 0 | 1,031 |
| A switch on flow exports is in a revision within 40 s (new; the live runs) | `EXPORTS` | 0 | 12 |
| A new query reaches the switches with its 201 | `NEW_QUERY` | 0 | 7,863 |
| The three clauses of the bound, by an exact count of every revision; the answer's form | `BOUND`; `FORM` | 0 | 669,923 each |
| Counted once; no partial epoch after a restart; a retry makes one query | `EXACT_TOTAL`; `WHOLE_EPOCHS`; `IDEMPOTENT` | 0 | 510,008; 22; 2,075,783 |
| `ok`, in epochs with no storm and a majority throughout | `OK`; `OK_TWO_DOWN` | 0 | 743; 25 |
| Never degraded inside the envelope in force, which may have grown (stricter) | `ENVELOPE` | 0 | 669,923 |
| 98% of first envelopes cover the last whole epoch before the request (new; one verdict for each run) | `ENVELOPE_COVERS` | **5** | 9 |
| An envelope never shrinks (new) | `ENVELOPE_KEPT` | 0 | 2,067,431 |
| A 201 states the envelope, a 422 the budget, and `degraded` a figure; a refused query is never saved | `EXPLAINED`; `REFUSAL` | 0 | 20,814; 1,121,895 |
| 64,000 counters and 2 Mbps, by the switches' own meters | `BUDGETS` | 0 | 3,616 |
| A coordinator starts from any disk, and no process ends by itself. The slowest took 7.7 s | `RECOVERY` | 0 | 431 |
| Statuses and problem documents; a stream's comment lines | `REPLIES`; `HEARTBEAT` | 0 | 496,574; 225 |

The hash secret changes every minute, so each run of the campaign went through some 13 changes, with its distinct counts held to the same checks.

## What failed

The causes are inferred from the records. None was reproduced. Times are from the epoch's close, and epochs are given by their last three digits.

### Healthy switches missed revision 0

All seven epochs had three voters, a storm, and a coordinator that had just failed or come back. In each, the machine was 100% busy in a five-second sample at the close.
Every answer of the epoch was proposed at the cutoff, between 1,784 and 1,866 ms, and lacked one or two of the 25 switches.

| seed, epoch | fault | lacked | their revision was proposed at |
| --- | --- | --- | ---: |
| 101, 261 | `cut-peers` from 120 ms | 13 | 10.4 s |
| 109, 276 | `cut-peers` from 60 ms | 0 | 6.3 s |
| 103, 228 | `flapping` until 103 ms | 5 and 13 | 3.8 s |
| 107, 251 | `flapping` throughout | 19 | 3.5 s |
| 109, 240 | `flapping` throughout | 17 | 5.3 s |
| 103, 201 and 202 | `loss` until 2.6 s before the first close, and then `kill-third` of other switches | 0 | 4.0 and 3.2 s |

The view was not slow: in 101 it left out the cut coordinator after 280 ms. The likely cause is that a switch whose uplink is full in a storm must resend to its new home
what had no spare copy yet. [The time budget](../../docs/protocol.md#the-time-budget) allows for the move, but for only one window of the pacer.
A switch that lacked a processor would look the same to a client, so the saturated machine may have a part in it.

### First envelopes were too low

The five runs had 139 such envelopes among 5,069. For 73 the epoch before the request was calm, for 52 it was a storm's first, and for 14 a later one of a storm.
So there seem to be two causes. Admission's upper estimate from samples misses a little over 1% of the time. And a request that comes just after a storm's first epoch is
probably judged by statistics messages from before it. Over the five runs together, either alone would be within the 2%. The campaign has a storm every minute, but the promise makes no exception for storms.

On live input, 13 of the 14 were in storms, and 12 of those were spread over all four epochs of one. A switch on flow exports takes its statistics message 17 s or more after the close, so admission cannot have seen that traffic.

### In the logs

Nine times a coordinator logged `installSnapshot failed`, with "Snapshot request already failed". Every coordinator recovered in time. It was not looked into then; [the cause was found later](../log-transport.md#installsnapshot-failed).

## What `lab check` does not check

[The earlier list](fault-check-before-the-rewrite.md#what-lab-check-does-not-check) still holds, except that `--live` now reads pipes and IPFIX, and `FullLinksTest` is gone. These are new.

| promise | what there is instead |
| --- | --- |
| Overload of the coordinators' links costs contributors, not the deadline | **No automatic test.** `lab/overload`, by hand, which this check did not run |
| Bounds on routers' samples; sFlow and NetFlow; a flow that spans epochs | `RouterExportsIT`, `SampledSumBoundTest` and `LongFlowTest`, with no failing node. `--live` is unsampled, and its flows stay within an epoch |
| A switch that knows of a gap in its input says why, and contributes again afterwards | `AwkwardInputIT`. `--live` checks only that no answer is wrong |
| A paused or cut-off switch on live input is revised in | Nothing: its feed is paused with it |
| Prefix lists, labels, `device` and `in_if` | `CustomersIT`, through one kill and one pause, and `IngressAndLabelsTest`. The mix has no such query |
| Rates in query text; `/v1/answers/metrics`; alerts and routes that follow revisions | `QueryTextTest`, `CurrentAnswersTest`, `RevisionFollowerTest` and `MitigationIT`, with no failing node |
| An answer's `traffic` is true; an envelope grows when it should | `EnvelopeIT` and `AssessorTest`. The checker sees a grown envelope only if a list shows it, every 7 s |
| A revocation changes the secret; [the limits on ports and false claims](../../docs/security.md) | `SecretRotationTest`, `StolenKeyIT`, `FloodIT` and `FalseProgressIT`, with no failing node |
| The deadline with round trips of 40 ms or more | `TimeBudgetTest` and the simulation. The campaign runs on one machine |

`lab/plant`, which shows that the checker finds planted defects, was not run again. `CheckerTest` spoils a record for `EXPORTS` and `ENVELOPE_KEPT`.
[The tests that were changed](test-changes.md#every-change-from-3041888-to-c38301e) have their own verdicts.

## The check repeated

The campaign was run once more, unchanged, at **1a212f7**, after the last fix of the code ("Cut a partition's combined counts into pieces that fit a message").

**Only one of its nine runs passed. Both earlier failures recurred, and there was a new one: 72 answers or revisions were degraded inside their envelope.** None of these has been fixed.
In its 351 faults nothing was lost, changed, counted twice, outside its bound or late. It had 523,211 answers, and 666,503 with their revisions.

The command was `sudo lab/campaign DIR 9 101 9`, on the same machine, after the test suite had ended. The load average was 42, and 142 at most. The runs on live input were not repeated.

| seed | longest wait, ms | `lab check` |
| --- | ---: | --- |
| 101 | 2,135 | passed |
| 102 | 2,030 | **failed**: `ENVELOPE` (43), `ENVELOPE_COVERS` (3.1% too low) |
| 103 | 1,975 | **failed**: `CONTRIBUTORS` (3 epochs), `ENVELOPE_COVERS` (2.8%) |
| 104 | 1,873 | **failed**: `ENVELOPE_COVERS` (2.9%) |
| 105 | 2,431 | **failed**: `CONTRIBUTORS` (1), `ENVELOPE_COVERS` (2.5%) |
| 106 | 1,968 | **failed**: `TWO_DOWN` (1), `ENVELOPE_COVERS` (2.9%) |
| 107 | 1,964 | **failed**: `CONTRIBUTORS` (1), `ENVELOPE` (29) |
| 108 | 2,013 | **failed**: `ENVELOPE_COVERS` (2.2%) |
| 109 | 2,199 | **failed**: `CONTRIBUTORS` (1), `ENVELOPE_COVERS` (2.1%) |

- `CONTRIBUTORS` broke in 6 of 1,072 epochs, and `TWO_DOWN`, which had held before, in 1 of 38. All seven were in storms.
- `ENVELOPE_COVERS` broke in seven of the nine runs.
- `ENVELOPE`, which had held before, broke in 72 of 666,503 checks, in two runs on `wide`. The ten examples that the checker printed are all later revisions, with all 25 switches,
  of storm epochs during `old-disk-while-away`, `no-majority-minute` or `pause-two`. They give as their reason that a switch's budget was exceeded, or that much of the traffic was at missing switches.
  The cause was not looked into, and one campaign cannot tell whether the last fix has a part in it.
- Every other check held, except that `EXPORTS` needs live input and was not exercised.
