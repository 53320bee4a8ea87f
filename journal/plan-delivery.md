# A query saved at the last moment

**Outcome.** A new query now leaves for the switches at once, from any coordinator, and a switch waits up to 2.5 s to begin an epoch until it knows that its plan is complete. When all coordinators were killed just after a 201, 3 of 80 queries lacked a switch for good, where 41 had.
A window of about 10 ms remained, which [K-13](bugs/K-13-first-epochs-lack-switches.md) later closed.

## The problem

[The fault campaign](runs/fault-check-before-the-rewrite.md#earlier-rounds) failed three times in the same way. A query that was saved just as the majority was lost or regained
lacked some healthy switches for good, from its first epoch up to the first after the outage. A switch measures by the plan that it has
when an epoch begins, and cannot go back.

The records and logs show three causes, one after the other.

1. **The plan left on a timer.** A home spoke to each switch every 250 ms. In seed 108 the 201 came 106 ms before all coordinators were
   killed, and in seed 103 some 100 to 200 ms before. Only the switches whose turn fell in between had heard.
2. **Only a serving coordinator handed it out,** which needs a majority of the report links. One that had applied the query and survived
   kept it to itself. After a restart, those links came up 0.1 to 0.3 s after the log had.
3. **A switch began an epoch whatever it had heard.** In seed 108 the switches had been connected again for 2 s, the log was caught up 273 ms before the
   epoch, and the report links about 150 ms later. Two switches had their turn too late.

Wrong guesses: that the commit was known only to a coordinator that died, and that switches reconnect too slowly. The simulation had
hidden all this, as `LateNotLost` excused any switch with an old plan if there had been any fault.

## What was chosen

One rule for each cause ([the protocol](../docs/protocol.md#the-plan)): a new query leaves at once; any coordinator hands out changes; and a switch
waits up to 2.5 s to begin an epoch, unless a coordinator has vouched for its plan. The last replaced a special case, which waited only after a pause.

In the simulation, each rule was left out in turn. `PlanArrives` is a new invariant, and the operator now aims queries at the faults' edges:
`lab sim --seeds 1-500 --kinds KILL_ALL_COORDINATORS,NO_MAJORITY`. That run of seeds excuses a query that is saved in the very moment of a fault, so
`SavedAtTheLastMomentTest` kills the coordinators in the millisecond in which its first epoch is fixed.

| left out | seeds of 500 that fail | the test's restart, of 10 | the test's lone survivor, of 10 |
| --- | ---: | ---: | ---: |
| all three, much as before | 17 | not run | not run |
| leaving at once | 9 | not run | not run |
| any coordinator | 0 | 0 | 10 |
| waiting | 0 | 2 | 0 |
| nothing | 0 | 0 | 0 |

On real processes (3 coordinators and 25 idle switches, on four cores of a 32-core AMD EPYC VM), ten queries were sent 30 ms apart,
and all coordinators killed after the last. They were restarted after the first epoch had begun. Each version had eight rounds.

| | queries whose first answer lacks a switch for good | the longest from such a 201 to the kill |
| --- | ---: | ---: |
| before (748c5cc) | 41 of 80 | 246 ms |
| after | 3 of 80 | 8 ms |

Then `lab chaos --isolate` caused only outages, on the same four cores: `--kinds kill-all,empty-disk-while-away,old-disk-while-away,kill-two`,
and in the last two runs `no-majority-minute`. Each was run once, and passed. In none did a single query lack a switch that the others had.

| seed | voters | traffic | queries asked | faults | longest wait |
| --- | --- | --- | ---: | ---: | ---: |
| 201 | 3 | `demo`, 25 switches, load 0.25 | 100 | 24 | 1,449 ms |
| 108 | 5 | `wide`, 25 switches, load 0.25 | 500 | 15 | 1,849 ms |
| 103 | 3 | `demo`, 25 switches | 500 | 15 | 2,967 ms |

The last is close to the deadline. Its long waits were all in the first epoch after an outage, for a busy switch, whether or not the switches had waited for the plan.
With outages back to back, many of its older epochs lacked busy switches for good.

## Only reasoned

- **A later first epoch.** The notice could be 5 s and not 2.5. But seed 108's query had 4.9 s, and seed 103's outage lasted 20 s.
- **Holding the 201 until every switch has the plan** would close the last 10 ms. It puts a round of the whole fleet into every reply, and 500 queries
  from 8 clients would be over 60 such rounds.
- **Sending a query before it commits.** Its number and its measurement are only decided by the state machine.
- **Waiting through the whole outage.** A replayed trace could, but that uses the file as a buffer that a real switch lacks. For the same reason live input does not wait at all.

A new query costs one more message to each switch. For 4,000 switches and a query a second, that is a fifth more than they get anyway. A run of queries costs only
one such round. This was not measured at that size.

## A third of the answers lack one switch

The campaigns had this in three epochs, always after `empty-disk-while-away`. The emptied disk was not the cause. Each time a busy switch was still
sending that outage's backlog, and the majority was lost again before its revision was made.

- Seed 107 at e8e9127: two of three coordinators were killed 2 s after a revision without that switch. A third of the shards had been held by just those two, and the
  other switches had let go of what was settled.
- Seed 101 at 3c2da1f: one merger was restarted, and a minute without a majority began 1.8 s after the other shards had been revised. The time for revisions ended meanwhile.

That is read from the times in the records, and was not reproduced. Nothing was changed: both are [stated limits](../docs/guarantees.md), and curing them would need reports on disk
or kept for much longer.
