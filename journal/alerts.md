# Alerts without a queue

**Problem.** An alert must survive the death of whoever was sending it, a receiver must be able to drop repeats, and none of
this may delay an answer.

**Options**, of which only the last was built:

1. Work alerts out while the log applies each answer, into a replicated outbox. It parses answers on the one thread that
   every answer waits for, on every replica, and the outbox grows while a destination is down.
2. Have every coordinator send everything. That needs no saved state, but a webhook gets each alert three or five times, and a
   restarted coordinator does not know when an incident began, so cannot give it the same id.
3. Treat the stored answers as the queue. They are final and the same everywhere, so alerts are a pure function of them. The
   leader reads them on a thread of its own and, once a destination has accepted, saves how far it got and what is firing.
   An id is a hash of rule, kind, key and first epoch, so a new leader's repeats have the ids of the originals.

Progress goes through the log only between 3 and 4.5 s after a close, away from the answers. The price is that a change of leader
repeats the last few seconds' alerts, and that an outage longer than retention skips epochs (counted in a metric).

**Measured** on a 32-core AMD EPYC VM, heavily shared (load average 50 to 70). `highwater lab up --profile demo --seed 1
--switches-per-process 8` with 100 share queries. We alternated no rules with a rule on every query, with a hold-down of one
epoch to make as much noise as possible: about 2,250 alerts an epoch to one local webhook. The figure is each epoch's mean of
`highwater_answers_wait_seconds` over the three coordinators, as median / worst of 8 epochs.

| round | no rules | 100 rules |
| --- | --- | --- |
| 1 (warming up) | 56 / 112 ms | 25 / 63 ms |
| 2 | 30 / 41 ms | 31 / 66 ms |
| 3 | 24 / 32 ms | 30 / 34 ms |

Any effect is within this machine's noise, which could hide a few milliseconds. It was not measured with 4,000 switches.
The 54,039 alerts reached the webhook a median of 516 ms after the close, and at most 1,276 ms. Part of that is our own pace: a
destination gets one request of about 500 alerts for each 200 ms poll.

`AlertsIT` kills the leader while its request is in flight, and checks that the next leader repeats that alert unchanged and goes on in order.

**Limits we chose.** An answer that lacks the very switch where a key enters can count toward resolving that key; only an
answer with no contributors is ignored. The hold-down covers short absences. A rule follows 100 keys, which bounds what the log must keep.

**Monitoring.** When we came to write Prometheus rules, the coordinators had counters for their own drops and retries but none
for what operators are promised: no wait, no share of `ok` answers, no switches connected. `promtool check metrics` also made 14
complaints, 12 of them missing help text. The `monitor` package adds those figures the same way as alerts, by reading what was published.
The log's thread only notes a position and a time.
