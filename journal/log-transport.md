# The log's transport: Ratis's consensus over our own links

## The problem

A commit is on the way to every answer and every acknowledgement, and must resume within 1.5 s of the
loss of a leader. Recovery also needs a port that answers before Raft starts, and a say in each vote.

## Options

The plan was Ratis's gRPC transport. We read its 3.3.0 source and did not build on it, so **the
comparison below is reasoned, not measured**.

| found in the source | consequence |
| --- | --- |
| The appender sends nothing when only the commit index has moved | Followers apply up to 75 ms late, or every commit costs a second entry and sync |
| A follower's match index never falls | The wiped follower that stayed stuck in the design trials |
| No keepalive, and no reset of a silent connection | After a long cut, TCP's backoff sets the pace of healing |
| The port opens and closes with the Raft server | Recovery would need a second port |
| A read skips its heartbeats if nothing was committed since the last round | A deposed leader that thaws can vouch for stale state |

Ratis lets its transport and appender be replaced. We did that, on Netty, and left elections, the
commit rule, changes of members, log storage and the installing of snapshots to Ratis. The price is
that `Appender`, `Pulse`, `Quorum` and `link/` are ours to get right, and that an upgrade of Ratis
needs the fault tests. Its stock client is not used: a request is sent again when the node hears of
another leader, not after a timeout.

## Measured

Three processes on a 32-core AMD EPYC VM, shared with other work, over loopback, with syncs on.
Milliseconds, median / worst. The failover figures run from the fault until 1.5 MB more is committed,
and the new leader has often just been restarted, so its code is cold.

```
mvn verify -pl coordinator -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=SpeedBench -Dfailsafe.failIfNoSpecifiedTests=false -Dlog.trials=12 -Dlog.jit=4
```

| | load average up to 40, 12 trials | 80 to 87, 15 trials | final code, 52 to 79, 12 trials |
| --- | --- | --- | --- |
| one small command from a follower | 5 / 39 | 12 / 48 | 11 / 104 |
| catching up before a read | 2 / 12 | 1 / 19 | 2 / 22 |
| 60 commands, 3 MB, from all nodes | 44 / 145 | 61 / 195 | 52 / 230 |
| leader killed | 579 / 828 | 784 / **2,722** | 481 / 629 |
| leader frozen | 450 / 949 | 524 / **1,534** | 416 / 741 |
| leader stopped, handing over | 320 / 624 | 570 / **2,605** | 350 / 487 |

In the second run, with nearly three runnable threads for each core, the 1.5 s goal was missed. Its
output was not kept, so we cannot say that the load alone was to blame. A repeat to find out (8 trials:
454 / 562 killed, 405 / 752 frozen) had no such delay, but its output showed the 5 s stall that is listed
[with the other bugs](log-recovery.md#bugs-found), fixed before the last column. No run was made on an
idle machine, or with 40 ms between nodes.

On the whole product (`lab up --isolate`, `lab cut`, polling `/readyz`):

- In 8 cuts of a leader or a follower, one-way or both, it stopped being ready 0.86 to 0.97 s after
  `lab cut` returned, and was ready 0.01 to 0.56 s after `lab heal`. The other two were never unready.
- A leader frozen for 70 s was ready 0.21 s after it thawed. So were all three after a minute with no
  majority.
- With the `demo` profile and 100 queries, all 19 processes confined to 2 cores: no election in the
  85 s of steady running. There were two while the cluster formed, and two more when one coordinator
  was killed and restarted, which made one answer 2.0 s late.

## A wrong guess: that Ratis's 300 ms would do for deposing a leader

In that last case the log showed a leader stepping down because its one remaining follower had been
starved for 361 ms. Giving up helps nobody there: a majority that has lost its leader elects another
without waiting for the old one, and reads here use no lease. So a leader now waits 700 ms. With one
of three dead, and the other follower stopped for 550 ms, ten times:

| | elections | next acknowledgement, median / worst |
| --- | --- | --- |
| 300 ms | 8 | 405 / 590 ms |
| 700 ms | 0 | 20 / 30 ms |

After 9 cuts of the leader, the worst wait for an acknowledgement was 590 ms before and 670 ms after.
The first column of the table above, and the figures for the whole product, predate this change.
