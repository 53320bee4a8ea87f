# The first fault campaign

**Outcome.** In 234 faults nothing was lost, changed, counted twice or outside its bound, but five of the six runs failed on time, contributors or status. [Fault tests](../fault-tests.md) describes the method.

All runs were on a 32-core AMD EPYC VM shared with other work, at load averages from 30 to over 200.
That is harsher than any fault in the list, and it is not separated from them below.

## The campaign: 234 faults, nothing wrong, but not always on time

`lab/campaign DIR` at commit b8a1f6c, run once, with all six clusters at once, for 16 minutes. The load
average was 133, and up to 217, on 32 cores. **Five of the six runs failed**, on time, contributors or
status. None lost a query, missed an epoch, changed an answer, counted twice or broke a bound.

| seed | voters | traffic, 25 switches | admitted | answers | late reads | short of 99% | revised late | not ok |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 3 | `wide`, load 0.25 | 579 of 1,352 | 30,835 | 3 | 12 | 4 | 20 |
| 102 | 5 | `wide`, load 0.25 | 647 of 1,401 | 36,733 | 5 | 6 | 2 | 8 |
| 103 | 3 | `demo` | 637 of 1,394 | 37,258 | 6 | 4 | 2 | 0 |
| 104 | 5 | `demo` | 650 of 1,371 | 38,684 | 15 | 7 | 3 | 2 |
| 105 | 3 | `demo`, load 0.5 | 658 of 1,354 | 40,661 | 13 | 2 | 1 | 1 |
| 106 | 5 | `demo`, load 0.5 | 684 of 1,352 | 42,802 | 0 | 0 | 0 | 0 |

The last four columns count epochs; late reads count each coordinator. The mix's thresholds shrink with
the network, so 25 switches refuse much of it: about 200 queries stood at a time, not 500.

| promise | what is checked | broken | of |
| --- | --- | --- | --- |
| 1 | an acknowledged query or cancel is in every later list | 0 | 1,159,542 |
| 1 | an answer for every epoch, and none outside the lifetime | 0 | 226,973 |
| 1 | the rules for `first_epoch` and `last_epoch` | 0 | 11,263 |
| 2 | read within 3 s at each coordinator that owes it | **42** | 3,230 |
| 2 | never read before the close | 0 | 300,797 |
| 2 | no revision differs between coordinators, reads or restarts | 0 | 504,690 |
| 2 | each revision is a strict superset of the last | 0 | 73,824 |
| 2 | no false 404 or 410 | 0 | 221,876 |
| 2 | streams resume with no gap or repeat | 0 | 300,857 |
| 2 | 99% of healthy switches in revision 0, through a single failure | **31** | 861 |
| 2 | missing switches are in a revision in time | **12** | 830 |
| 3 | the stated bound, by the exact oracle; and the answer's form | 0 | 300,797 |
| 4 | `total` is exact | 0 | 230,341 |
| 4 | a restarted switch counts no partial epoch | 0 | 14 |
| 4 | a retry gets the same 201, and makes one query | 0 | 1,159,318 |
| 5 | `ok` outside storms, through a single failure | **31** | 578 |
| 5 | a refused query is never saved | 0 | 1,793,536 |
| 5 | switches stay within their budgets | 0 | 2,765 |
| | no process ends by itself; ready within 60 s of a repair | 0 | 290 |
| | a comment line at least every second, without faults | 0 | 168 |
| | only the contract's statuses, with problem documents | 0 | 388,515 |

The longest wait in ms at a coordinator that owed the deadline. Each kind was injected six times. An
epoch counts for every fault that touches it, including the time until all are ready again.

| fault | wait | fault | wait | fault | wait | fault | wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cut-home | 891 | pause-leader | 2,521 | kill-follower | 2,851 | kill-two | **3,441** |
| kill-leader | 1,195 | clock-200ms | 2,638 | switch-clock-200ms | 2,860 | empty-disk | **3,471** |
| cut-peers | 1,299 | no-majority-minute | 2,705 | pause-switch | 2,881 | old-disk-while-away | **3,531** |
| cut-one-link | 1,640 | empty-disk-while-away | 2,728 | slow-link | 2,886 | loss | **3,563** |
| stalled-disk | 2,005 | kill-third | 2,758 | cut-outbound | 2,914 | flapping | **3,725** |
| old-disk | 2,303 | kill-switch | 2,793 | corrupt-disk | 2,955 | kill-all | **3,910** |
| pause-two | 2,359 | switch-loss | 2,793 | pause-follower | 2,988 | cut-leader | **4,298** |
| no fault | 2,416 | full-disk | 2,804 | pause-minute | **3,082** | torn-write | **4,525** |
| lost-acks | 2,451 | pause-briefly | 2,817 | clock-10s | **3,164** | cut-inbound | **6,885** |
| pause-third | 2,456 | switch-clock-10s | 2,849 | cut-third | **3,268** | cut-minority | **6,885** |

### Open failures

- **Late answers.** 41 of the 42 were in storms, and many fell in the same epochs in independent
  clusters, whose storms coincide. So a starved machine is the likely cause, but that is not shown: the
  campaign has not been run on a quiet one. The later cutoff of bug 7 leaves less room for starvation.
- **A deposed leader was unready for 5 s** (seed 104, `cut-inbound`, the 6,885 ms). Ratis logged "Failed
  to step down". The other coordinators were on time. A later commit, f1eb625, fixes a deposed leader's
  stall; nine more `cut-inbound` faults after it had no wait over 2,275 ms.
- **The busiest switch can miss the first epoch of a storm**, with no fault at all, and in the three
  cases that were traced it was in no revision either (seed 101). The guess was that it halves its pair
  sampling too slowly, one measurement in 20 kB. Halving many at once did not help (9 of 30 epochs short,
  against 7), and was dropped.
- **A new query's first epoch can lack switches**, probably those that its plan reached late. Not traced.
- **Some answers are degraded inside their envelope** where one busy switch is fully booked: 28 of the
  31 epochs were on `wide`. The checker takes every epoch outside a storm to be inside the envelope,
  which was too strict for at least one of the 31: a query had outgrown its own.
- **Admission overbooks a busy switch, on a quiet machine too.** At commit 8f043f1 and a load average of 25,
  `lab chaos --isolate --seed 101 --kinds cut-inbound --faults 9` had degraded answers in 20 of 23 epochs
  outside storms, and lacked a busy switch in 7 of 30 epochs. In the first of them it reported under 3% of the pairs of a
  query that needs 33%. This is the most serious open failure, and needs no fault.

## Bugs found

109 faults were injected in exploring, before the campaign, 94 of them with the oracle. None lost a query, changed an answer,
counted twice or broke a bound. They found these. Each has a fix, though 6 to 8 only lessen the problem:

1. **A refused query was saved after all.** A submission sat in a paused coordinator's socket. The
   client's retry got a 422 elsewhere. A minute later the first attempt was read, found room, and was
   admitted: a query that its owner believed refused. A refusal with an idempotency key now goes
   through the log, and is final for that key. Found by `pause-minute`.
2. **Up to 3.45 Mbps into a switch's sockets after a cut.** The first guess was a thread held up between
   the pacer and the write. That gap was real and is closed, but the peak came back. A stack trace
   showed the cause: when a socket is full, Netty's TLS handler holds messages back and releases them
   all at once, even on closing. A switch now sends nothing behind a frame that the socket has not
   taken. Found by `cut-third`.
3. **Two mergers that lose only each other.** With five coordinators, each then lacked the other's
   switches, and no third had them all: 20% of the switches were missing from some answers while the
   cut lasted. Coordinators now say whom they cannot reach, and the others also send to the stand-in.
   Found by `cut-one-link`; 80% contributed before, 100% after.
4. **The epoch after a storm was degraded**, though inside the envelope, because a distinct count
   that overran began the next epoch at a coarser level. The handicap now waits 200 ms, and is dropped
   if the traffic has fallen. It showed without any fault.
5. **Overdue epochs were published empty.** Two seconds after a majority returned, every missed epoch
   was cut off at once, while switches were still sending their backlog; one was `no_data` with all 25
   alive. Overdue answers now wait up to 5 s.
6. **A backlog made the busiest switch late for new epochs**, by leaving the pacer nothing for the
   close. It now rests for the last 1.1 s before one.
7. **A full uplink whose home failed at the close missed revision 0.** By arithmetic it needs 2.2 s, and the
   cutoff came at 1.76 s. The cutoff is now 500 ms later if over 1% of the switches would be missing.
8. **After both mergers of a shard died, switches waited 4 s before sending again**, and the last
   revision came 16 s after the close. A switch whose home has failed now resends as soon as it hears
   that an answer lacks it.
