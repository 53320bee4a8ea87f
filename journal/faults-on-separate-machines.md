# Faults on separate machines

**The problem.** One machine cannot lose power, be destroyed, step a running process's clock or reorder
packets. And [the campaign](fault-tests.md) ran on a starved one, which hid whether late answers were the
system's fault. These runs were made by someone who had written neither the system nor its checker.

**Set-up.** AMD EPYC VMs of 4 cores, joined by tunnels: three coordinators, two machines of 100 switches in
one process each, a client that no fault touched, and a spare. Traffic was `wide,switches=200,markers`,
without storms, under the standard mix with churn. That network refuses much of the mix: about 220 queries
stood in run 1, 90 in run 2, and at most about 185 in runs 3 and 4.

```
highwater lab chaos --dir run --cluster fleet/cluster.json --seconds 1500
highwater lab check --dir run --faults faults.jsonl --oracle-epochs 30
```

| run | commit | seed | answers | held to the exact oracle, with revisions | checks broken |
| --- | --- | --- | ---: | ---: | --- |
| 1 | 4772779 | 11 | 20,929 | 9,598 | `LATE_REPORTS` 1 of 82, `OK` 1 of 78 |
| 2 | 89c52dd | 12 | 8,849 | 2,989 | `OK` 33 of 99 |
| 3 | c07b2ce and fix 1a | 11 | 6,468 | 9,213 | `STREAM` 1: the reader of the destroyed machine |
| 4 | 662f7b9 and fix 1b | 11 | 5,954 | 10,062 | none |

No query was lost, no epoch missed, no answer changed, counted twice or outside its bound. **No deadline
was missed.**

## The faults

Each began within about half a second of a close, and lasted 14 to 17 s unless said otherwise. The wait is the
longest at a coordinator that owed the deadline. With one sample of each, these are not tails.

| run | fault | wait, ms |
| --- | --- | ---: |
| 1 | the leader cut off | 547 |
| 1 | the leader cut off one way: outbound; inbound | 88; 72 |
| 1 | a follower and half of the switches cut off together | 853 |
| 1, 3, 4 | no majority for 65 s: the first epochs after it | 446, 1,517, 1,141 |
| 1 | a follower: 150 to 250 ms of delay; 15% loss | 950; 75 |
| 1 | the leader: 25% of packets reordered, 25% repeated | 76 |
| 1 | half of the switches: that delay; 10% loss; reordered and repeated | 343; 567; 98 |
| 2 | the leader's clock stepped by +200 ms; -200 ms; +10 s; -10 s, and back | 62; 1,108; 36; 31 |
| 2 | the clock of half of the switches, likewise | 33; 240; 1,683; 1,965 |
| 2 | a disk held to 20 operations a second: the leader's; a follower's | 526; 57 |
| 2 | power loss on the leader, for 6 s | 706 |
| 2 | power loss on half of the switches, for 5 s | 1,869 |
| 2 | power loss on all coordinators: the first epochs after it | 1,738 |
| 3 | the leader's machine destroyed | 402 |
| 1 to 4 | no fault | 329, 1,746, 1,123, 371 |

Reordering, repeats, delay at switches and clocks 200 ms off excused nobody. Power loss drops unsynced writes.
To lose it everywhere at once, all three were stopped within 2 ms, 64 ms after a close, and then lost
power. They were ready 4.1 s after being started, and the epoch in between was read 9.3 s after its close,
without the two busy switches.

The destroyed coordinator came back on the spare, with an empty disk and `members add`, and was ready in 4.6 s.
Its stream of 11,913 events was byte for byte a survivor's. The recording's own reader cannot follow a
coordinator to a new address, which is run 3's `STREAM` failure.

## What broke

**1. An outage's epochs lacked healthy switches for good.** The checker excuses this, and it showed only in
the report's `in last` column: 66.5%. Late reports are rationed, so the backlog took longer than the 5 s that
overdue answers wait. Epochs over 40 s old were then closed to revisions at once, and six of them kept
lacking 16 to 67 switches that still held their reports.

- *1a.* The time for revisions now counts from the outage's end. In run 3 the oldest epochs came to lack only the
  two busy switches, whose buffers hold a few epochs. **But the newest five became worse**, and lacked up to 152:
  the oldest were revised up to 11 times each, until the time ran out. Revisions had been rationed since run 1,
  and went oldest first.
- *1b.* They now go newest first. Also a switch no longer repeats an old epoch while it has frames that it
  never sent; that was found by reading, not measured by itself.
  In run 4 the six newest epochs came to lack at most the two busy switches. **The seven oldest still lacked
  50 to 120**, so this is only half mended: see below.

**2. Queries were admitted into a measurement that was already degraded** (run 2, 31 epochs). The mix arrived 1.4 s
after the network's first close. Admission had evidently studied only the first few censuses, as its envelopes
were 4% of what they were a second later, and it overbooked the busy switches. Those queries were outside their
stated envelopes. But later ones shared their measurements, cost nothing, got a full envelope, and were
degraded inside it, which breaks promise 5. Such a query is now refused. `AssessorTest` reproduces it; the
race was not run again on machines.

## Open

- **After a minute without a majority, the oldest epochs still lack healthy switches**, up to 60% of them. Switches
  trickle in for 40 s, each batch sets off a revision of the newest epochs (up to 18 of one answer), and the ration is
  spent before the oldest get a turn. Their reports came over 30 s after the close, so no revision is owed,
  and `missing` is true. But run 1, before revisions were rationed, lost fewer. The next thing to try is to
  revise such an epoch only once its switches have stopped arriving. The checker should also test this case.
- **Admission trusts its first, partial survey**, for about a second, and a restarted coordinator admits as if
  the network were idle until it has one. The envelopes that it states then are true, but tiny, and the
  overbooking lasts until those queries are cancelled.
- **Shares are degraded while half of the traffic is missing** (run 2, two epochs, up to 14 answers), as
  [the guarantees](../docs/guarantees.md) warn.
- **A busy switch is slow to catch up** (run 1's `LATE_REPORTS`). After a 14 s cut, its last missed epoch was in
  revisions 19 to 22 s after the heal, where the checker allows 20. The repeats of 1b may be why; this cut was not run again.
- Run 1's one degraded answer had 6.6 times its envelope's traffic. That is allowed, but the checker takes every
  epoch outside a storm to be inside the envelope. We left it as it is.
- Not run here: five coordinators, storms, and two faults at once.
