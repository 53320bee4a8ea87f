# Alerts: from stored answers to a BGP route

**Outcome.** Alerts are a pure function of the stored answers, so they need no queue and survive a change of leader with the same ids. They follow revisions, since routers' flow records come only in those.
A separate process turns an alert into a BGP route with a five-minute lease, 20 to 25 s after an attack begins in flow exports.

The parts, in the order of the work:

1. [Alerts without a queue](#alerts-without-a-queue)
2. [Following revisions](#following-revisions)
3. [From an alert to a BGP route](#from-an-alert-to-a-bgp-route)

## Alerts without a queue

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

## Following revisions

**Result.** Alerts, the status, the console and the Prometheus export now use revisions. With 10 s flow timeouts, a 40 Gbit/s flow
fires a 10 Gbps alert 20 to 25 s after it begins; before, it never did. A key that a prompt switch sees still fires from revision 0.
The price is that a resolution or a "degraded" alert waits for the delayed switches, and for up to 40 s after a switch dies.

**Problem.** A switch that waits for a router's flow exports seals each epoch 17 s after its close, so it is only ever in revisions.
Everything that operators look at read revision 0. In a trial, a key at 8 to 12 times its threshold never alerted, the console said
"No data" for ever, and `status` said "All is well" even when the revisions were empty too.

### Alerts

These options were reasoned about, and only the last was built.

1. *Take every revision as one more answer.* Revision 0 of each new epoch lacks the key, so it counts toward resolving the
   alert that the revisions raise, and "no data" fires for ever.
2. *Wait 40 s for every epoch.* That is simple and right, but slows every alert from 1 s to 40 s, and misses the 30 s that we wanted.
3. *Wait only if a switch is missing.* Among 4,000 switches one always is, so this is option 2.
4. *Wait for the switches that the previous answer had, and let keys fire meanwhile.* An epoch's answer is final once it has every
   switch of the previous final answer and of any revision since, or after 40 s. Final answers go through the old rules in order.
   An answer that is still open can only raise a key, since more switches can only add to it.

A share needs care: a key with half of the prompt switches' traffic may have a thousandth of the whole. So an open answer raises
a share's key only if its estimate is above the threshold of the last final answer.

An alert's id must be the same from every leader, and which revision comes first now matters. Polling for the latest revision
would depend on when each leader looked. So a rule reads the stream of answers by position, which is the same everywhere, and saves
that position. `RevisionFollowerTest` rebuilds the follower from its saved state after every answer of random histories.

The same trial had a 5 Gbit/s host fire a 10 Gbit/s alert, from a degraded answer whose interval ran from 0 to 22 Gbit/s. That
is not acceptable once an alert can blackhole a customer. A degraded answer now raises a key only if its lower bound is within the
accuracy that the query asked for.

**Measured** by `MitigationIT`, on two cores of a 32-core AMD EPYC VM with a load average of 12 to 13, from a flow's start to its route at
a BGP peer. Five flows begin a second apart, so one has nearly the worst phase of the epoch.

| run | the five waits, in seconds |
| --- | --- |
| 1 | 22.4, 21.4, 20.4, 23.8, 23.0 |
| 2 | 21.7, 20.9, 19.9, 23.9, 23.0 |
| 3, after the report path was rewritten; load average 16 to 20 | 22.1, 21.2, 24.5, 23.5, 22.5 |

Of the longest, up to 6.25 s pass until an epoch closes that holds enough of the flow, and 17 s are the switch's wait for exports.
The first run failed on another assertion, that nothing was ever called degraded. That assertion was wrong: the listener had started
during the query's first epoch, which really had no data. The test now asks only for keys' alerts, as the recipe does.

Revisions of epochs that were already final were at first not looked at. [They are now](bugs/A-7-revisions-raise-no-alert.md).

### The status, the console and Prometheus

These want one answer that describes the present, and must keep no state, since any coordinator may be asked. They take the newest
epoch that is as old as the recent revisions were when they came. "The newest answer with the most switches" was the first idea. It
would jump back and forth by up to 40 s when routers drop out of single epochs.

With 500 queries, 32,000 listed keys and one switch down, `/v1/status` took a median of 16 ms, and a scrape of 5,000 keys (21,000 lines, 2 MB)
took 51 ms and at most 117 ms. That was 11 requests each, to one coordinator that shared two cores with 16 switches, at a load average of 21:
`highwater lab up --coordinators 1 --workload demo,seed=5,flood --switches-per-process 16`. It was not measured with 4,000 switches.

A switch that is only in revisions makes `status` exit with 7, unless the switch itself says that it waits for its input. Otherwise a network
of flow exporters could never be healthy, and the exit code would be ignored.

### Hints

`SUM(bits)` was offered `bytes`, and `src_as` was offered `src_ip`, because they are two edits apart. One edit is no safer: `src_if`,
`rdp`, `icmpv4` and `kbytes` are each one edit from a word that means something else. Nearly all of these replace or add a letter.
So a hint is now given only for swapped, doubled or dropped letters and for plurals, and a library went with the edit distance.

## From an alert to a BGP route

**Result.** `highwater mitigate` is a separate process that takes alerts in Alertmanager's format and drives GoBGP. Each route is a
five-minute lease, so that no single failure leaves a customer blackholed for long, with one exception that is named below.

**Problem.** Operators want an attack dropped without writing code. A wrong or forgotten route is an outage that we caused.

**Options**, of which only the last was built:

1. *A BGP speaker in the coordinator.* Sessions would move with the leader, and every coordinator would hold the power to drop traffic.
2. *A script behind the webhook.* The webhook says "firing" and "resolved" once each. If GoBGP restarts, the route is gone while the
   alert still fires. If the cluster dies, the route stays for ever.
3. *Polling the list of firing alerts.* It heals itself, but the list is saved only once an epoch, which adds up to 5 s to a wait
   that is already 24 s of the 30 allowed. A rule also needs some destination before it fires at all.
4. *Alertmanager's format.* Coordinators already send it with an end five minutes away, and renew it every minute. That is a lease,
   and needed no change in them.

**Who may drop what.** Any operator can point a rule at any destination, with a threshold of one byte. An allowed list of prefixes
does not stop that, so the process also obeys only one owner's rules. It drops only single hosts unless told otherwise, and 20 at
most. A key is parsed into addresses and numbers before any of it reaches GoBGP's command line. A prefix list's label travels as
`dst_ip_label`, so a label that looks like an address is never taken for one.

**What we gave up.** The process keeps nothing on disk, and withdraws every route of its speaker when it starts. A restart therefore lets
an attack through for up to a minute. If it is killed and never restarted, its routes stay; the systemd unit restarts it.

[The timings](#alerts) are from `MitigationIT`, with two real GoBGP speakers. Leases, limits and refusals are
tested in `RouteLeasesTest`, without a speaker. Once, by hand, `gobgpd` was restarted under a firing alert: the route was back after 37 s, and
stopping `mitigate` withdrew it. No hardware router was tried.
