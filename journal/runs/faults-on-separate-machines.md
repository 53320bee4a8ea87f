# Faults on separate machines

**Outcome.** Five runs with loss of power, destroyed machines, stepped clocks and reordered packets lost nothing, gave no wrong answer and missed no deadline. Four of them broke some other check.

**The problem.** One machine cannot lose power, be destroyed, step a running process's clock or reorder
packets. And [the campaign](first-fault-campaign.md) ran on a starved one, which hid whether late answers were the
system's fault. These runs were made by someone who had written neither the system nor its checker.

## Run 5, at `882aa20`

**One check broke, in one epoch: `CONTRIBUTORS`.** No query was lost, no deadline missed, and no answer changed, counted twice, outside its bound or `degraded`.
It was run once, and not repeated.

AMD EPYC VMs of 2 cores, joined by tunnels: three coordinators, two machines of 100 switches in one process each, and a client that no fault touched. Their hosts
measured about 30% of CPU at the median. Traffic was `wide,seed=13,switches=200,markers`, without storms, under the standard mix with churn, of which about 310 queries stood.
In 682 s there were 16 faults, 42,086 answers and 9,358 revisions, and 18,512 of those were held to the exact oracle. The commands are those of the earlier runs, below.

Faults lasted 14 to 19 s unless said otherwise. Cuts, clock steps, power losses and the destruction began within half a second of a close; delay, loss and reordering
in the middle of an epoch. The wait is the longest at a coordinator that owed the deadline. With one sample of each, these are not tails.

| fault | wait, ms | fewest healthy switches in a revision 0 |
| --- | ---: | ---: |
| none | 741 | 100% |
| the leader cut off; cut off outbound only | 1,512; 1,190 | 100% |
| no majority for 68 s: the first epochs after it | 835 | 76.5% in the outage's epochs, and 99% once revised |
| the leader: 25% of packets reordered, 25% repeated | 364 | 100% |
| a follower: 150 to 250 ms of delay | 2,336 | **91.5%** |
| a follower: 15% loss | 167 | 100% |
| half of the switches: 10% loss | 1,180 | 100% |
| the leader's clock stepped by +200 ms; -200 ms; +10 s; -10 s, and back | 161; 171; 168; 142 | 100% |
| the clock of half of the switches, by -200 ms; +10 s | 320; 1,722 | 100% |
| power loss on the leader, for 6 s | 1,168 | 100% |
| power loss on all coordinators, for 3 s: the first epochs after it | 1,365 | 99% in the outage's epochs, and 100% once revised |
| the leader's machine destroyed | 763 | 100% |

The destroyed coordinator came back on a new machine at the same address, with an empty disk, and was ready 6.4 s after it was started.

**What broke.** With a follower's packets delayed, 71 answers of one epoch lacked 3 to 17 of the 200 switches at the cutoff, where the promise allows 2. A revision had them all
within 4 s of the close. Run 1 passed this fault with a wait of 950 ms, on 4 cores and with fewer queries. The likely cause is the [window between peers](../relay-overload.md#overload-costs-contributors-not-the-deadline),
which has been added since. It keeps the shortest round trip that it ever saw, and takes any acknowledgement 160 ms later than that for a queue. So a link that has become longer
narrows it, just before the burst at the close. It was then [reproduced in virtual time and fixed](../relay-overload.md#what-the-remedies-broke), but not run on machines again.

**What is fixed.** After the minute without a majority, the oldest epochs came to lack only the two busy switches, whose buffers hold a few epochs. In run 4 they had lacked up to 120.

**What is slower.** After the loss of all power, the epoch that had just closed was first read 18.4 s after its close, against 9.3 s in run 2. That is allowed. The coordinators took
7.7 s to be ready on these smaller machines, against 4.1, and overdue answers then wait for the switches' backlog.

Not run here: an inbound cut, slow disks, power loss at switches, and two faults at once. Five coordinators, a storm and a destroyed leader were run together
[on `kestrel`](kestrel.md), and missed the deadline.

## Runs 1 to 4, on older code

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

### The faults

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

### What broke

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
  50 to 120**, so this is only half fixed: see below.

**2. Queries were admitted into a measurement that was already degraded** (run 2, 31 epochs). The mix arrived 1.4 s
after the network's first close. Admission had evidently studied only the first few statistics messages, as its envelopes
were 4% of what they were a second later, and it overbooked the busy switches. Those queries were outside their
stated envelopes. But later ones shared their measurements, cost nothing, got a full envelope, and were
degraded inside it, which breaks promise 5. Such a query is now refused. `AssessorTest` reproduces it; the
race was not run again on machines.

### Open

As it stood after run 4. Run 5 no longer shows the first of these.

- **After a minute without a majority, the oldest epochs still lack healthy switches**, up to 60% of them. Switches
  trickle in for 40 s, each batch sets off a revision of the newest epochs (up to 18 of one answer), and the ration is
  spent before the oldest get a turn. Their reports came over 30 s after the close, so no revision is owed,
  and `missing` is true. But run 1, before revisions were rationed, lost fewer. The next thing to try is to
  revise such an epoch only once its switches have stopped arriving. The checker should also test this case.
- **Admission trusts its first, partial traffic snapshot**, for about a second, and a restarted coordinator admits as if
  the network were idle until it has one. The envelopes that it states then are true, but tiny, and the
  overbooking lasts until those queries are cancelled.
- **Shares are degraded while half of the traffic is missing** (run 2, two epochs, up to 14 answers), as
  [the guarantees](../../docs/guarantees.md) warn.
- **A busy switch is slow to catch up** (run 1's `LATE_REPORTS`). After a 14 s cut, its last missed epoch was in
  revisions 19 to 22 s after the heal, where the checker allows 20. The repeats of 1b may be why; this cut was not run again.
- Run 1's one degraded answer had 6.6 times its envelope's traffic. That is allowed, but the checker takes every
  epoch outside a storm to be inside the envelope. We left it as it is.
- Not run here: five coordinators, storms, and two faults at once.
