# Store, then ask: a report path that survives a storm

**Outcome.** Reports stay on the coordinator that received them, and after the close the coordinators find the heavy keys together. In a storm with faults this missed the deadline in 2 of 29 epochs, where relaying every report missed it in 28.
The price is a longer wait in calm traffic.

[The report path](../docs/protocol.md) describes the result. This is how we got there, with the runs that failed.

## The problem

At `3041888`, each coordinator relayed its switches' reports to the two coordinators that merged each measurement. Tripled traffic on `kestrel` missed the deadline in 10 of 12
epochs with no fault at all, some answers had a fifth of the switches, and one coordinator ran out of memory. Three rounds of remedies had left nine states of overload and 162 constants.
There were three causes in the design:

- Every report crossed the coordinators' links two or three times, and answers waited for that. So the links were fullest when it mattered most.
- One measurement, "over 2,000 destinations", is nearly half of all reports, and one machine merged it.
- Several parts judged separately who was slow, and each suspicion caused resends, which caused more suspicion.

The process that ended had asked for one array of 200 MB. From reading the code, that was most likely a table of keys doubling when nearly every bucket of a sketch passed. We did not reproduce it.

## The two designs

**Store, then ask** (`82fb27f` and after). Reports stay where they arrive. After the close, sketches and then the counts of candidate keys cross. Spare copies are sent, but no answer waits for them.

**The relay, repaired** (`a70f73b`, kept in the history but not in the tree). It keeps relaying, and has the new design's view, cutoff, warm-up, bounded frames and fleet-wide sampling level.
Large distinct counts are split into ten ranges of keys. It was built in an hour and was never tuned on separate machines, as the other design was over eight runs. It also lacks
the fixes to envelopes and to the uplink budget that are described below. So the comparison shows which one works today, and not that a relay cannot work.

Both ran `kestrel` with seed 90417 on the same 46 machines, with the same 30 epochs of storm and the same six faults. One run each:

| | store, then ask (`c38301e`) | the relay (`a70f73b`) |
| --- | ---: | ---: |
| admitted | 494 | 495 |
| calm epochs: an epoch's median read; its last | 0.6 to 1.1 s; 1.0 to 1.4 s | 0.5 to 1.0 s; 1.0 to 1.5 s |
| the leader killed in calm traffic | 2.0 s | 2.3 s |
| storm epochs that missed the deadline, of 29 measured | 2 | 28 |
| the longest wait | 4.7 s | 4.9 s |
| an epoch's contributors at worst: switches, traffic | 98.8%, 96.6% | 54.6%, 35.7% |
| an epoch's `ok` at worst | 99.0% | 72.4% |
| coordinator CPU an epoch in the storm | 49 to 93 s | 71 to 142 s, in the five epochs that were read |
| the busiest coordinator's machine, by its host | 76% (in the run in two sites) | 97% |

The relay had lost a fifth of the switches by the storm's third epoch, before any fault and before any envelope was raised. We shipped store, then ask.

## What went wrong on the way

All runs are of `kestrel`, seed 90417, on the machines of [the performance page](runs/kestrel.md), in one site. No answer that was checked was wrong in any of them.

| run | code | result |
| --- | --- | --- |
| 1 | the first version | **Collapsed in calm traffic.** The view changed 50 times in 10 s, round trips were 300 ms, and merges took 3 to 6 s |
| 2 | `823c79b` | Calm, but **3.6 to 7.4 s in the storm,** with 81% of the switches at worst |
| | `3041888`, for comparison | 457 admitted. 3.3 to 4.9 s in the storm, with 88 to 98% of the switches and 54 to 96% of the traffic |
| 3 | `507fbb0`, no faults | The view was steady. The storm's first epoch took 3.65 s, and the next few 1.7 to 2.8 s |
| 4, 5 | the same, with faults and without | **From the storm's fourth epoch, the 300 busiest switches were late for good.** Up to 5.0 s |
| 6 | `f7ce193` | **No better:** up to 6.2 s |
| 7 | the merge booked at its measured cost | **Only 367 queries admitted.** Fast for 16 epochs, but for 3.4 s with a fault. Then the same lateness |
| 8 | `c38301e` | 494 admitted. Within 3 s through every single fault; **3.3 s in the first epoch, and 4.7 s with two lost** |

### The view flapped (runs 1 and 2)

The simulation had passed 1,000 seeds, but its links have no capacity. On real links, spare copies at a fixed window filled the queues at each close, every link was late at once, and the view
believed all of it. Each exclusion moved hundreds of switches, which sent their frames again. Four changes ended that:

- The window for spare copies shrinks when the round trip grows, as in LEDBAT, and second copies wait until the answers are in.
- When more links are late than the tolerated failures can explain, only silence counts. This is the one state of load.
- A peer that is slow, and not quiet, is late only if it stays far slower than the others.
- A switch no longer times its home at 280 ms. It leaves when a standby says that the home is out.

The simulation then gained lossy, starved and cold coordinators and a storm, and found two more bugs: a view that flapped (seed 296), and a switch that moved to a coordinator without its frames (seed 249).
It still has no link capacity, so **no automatic test has full links between coordinators.**

### The busiest switches stayed late (runs 4 to 7)

Our first guess was that revisions were feeding the overload, since three ran at once, through the close. They now run one at a time, but that was not the cause.
The second guess was that a full switch did not count its backlog once it was inside its envelope again. That was true, and fixing it alone (run 6) changed nothing.

The switches' own statistics messages showed the cause. Nearly all that reported over 1,020,000 bytes an epoch were late, and those under 990,000 were on time. The budget said 1,060,000, but that left too little
for progress and statistics messages, which are largest on the busiest switches. A switch at its budget never caught up. The budget is now 1,000,000.

And they had reached it because of a new feature. Four epochs into the storm, admission raised about a hundred envelopes of shares, which the cost model said was free. But a sum that is inside its envelope
may no longer be degraded. Upstream rose from 900 to 1,300 MB, and `ok` fell from 99.8% to 79%. Envelopes that have had their headroom now grow only while every uplink has room for the headroom.
Our first limit, 75% of an uplink, only put the same failure off for twelve epochs (run 7). The price is that on a nearly full network such envelopes do not grow at all. ([The real cause](admission-in-a-storm.md#a-shared-measurements-envelope) was probably another, and this rule is gone.)

Run 8 had both fixes and the next two, so we cannot say how much each one gave.

### The merge was slower than its budget

On one machine, with five participants on 8 cores, one epoch of `kestrel` took:

| change | calm: 114 million reports | a storm's first: 243 million | counts that cross: calm, storm |
| --- | ---: | ---: | ---: |
| at first | not timed in this setting | 6.1 to 6.3 core-seconds | 124, 32 MB |
| sketch coupons in one byte, not four; no cache miss for a coupon above the cut | 2.7 to 5.1 | 4.3 to 5.5 | the same |
| combine each coordinator's coupons by key, sorted, as differences | 3.1 to 3.8 | 3.8 to 4.2 | 29, 8 MB |

These are two timings each, on a machine at a load of 15 to 25, so only the bytes are firm. Filling a sketch to 0.3 or 0.5 of the cutoff, and not 0.15, saved little and sent more counts; it is now 0.2.
The bytes mattered most. On separate machines the largest group's counting step took 470 ms in calm traffic and 630 to 1,500 ms in a storm, and about 300 ms in a storm afterwards.

Combining first left a partition's counts unbounded, so that 2 million exact coupons of one key would not have fitted a message. A second reader found that, and they are now cut into pieces.

[The merge was later divided into shards](sharded-merge.md). That page also says why the last epoch's candidates are not sent with the first round.

### The budget's constant was wrong

The first `TimeBudget` put a scan at 10 ns a report. A whole merge measures 16 to 33, and the budget now says 22. Booking reservations against the worst order of failures at that cost admitted only 367
queries (run 7). So reservations, which are for twice today's traffic, may reach twice that capacity. **This is weaker than we set out to build:** today's traffic survives the worst order, but twice
the traffic survives only failures that come before the cutoff. On shared virtual processors a merge takes several times the budget's figure, which is why two failures in a storm still miss the deadline.

## What it cost

- **The calm wait is longer.** The relay did most of a merge as reports arrived, and this design does it after the close. [The figures](runs/results-after-the-rewrite.md) are on the performance page.
- **It is not as much simpler as we wanted.** Nine states of load became one. But the path has 130 numeric constants, against 162 and a target of 81, and 9,800 lines against 7,100.

## What was left

This is the list as it stood then. [The merge in shards](sharded-merge.md), [the cutoff](cutoff.md), [failover on a full uplink](failover-on-a-full-uplink.md) and [admission in a storm](admission-in-a-storm.md) took it up.

- A storm's first epoch is late. A dozen switches force the cutoff, and nothing has been thinned yet. An earlier cutoff for an epoch that is over the merge capacity would probably fix it, at the cost of a few more switches.
- In one storm with no fault, `ok` fell to 88% in the last three of its 30 epochs, for a cause that we have not found.
- On three coordinators, a storm and a failover together can cost an answer one or two healthy switches: see [the fault check](runs/fault-check-after-the-rewrite.md).
- Three coordinators of 8 cores admit only a quarter of the mix on `kestrel`, and 20,000 switches with 2,000 queries [still collapse](runs/growth.md).
- Two failures, one after the other and both after the cutoff, need a third merge, for which there is no time.
- A contributor can degrade an answer by declaring a large error or a low sampling probability. The answer names it, but the merge does not leave it out.
