# The log's transport: Ratis's consensus over our own links

**Outcome.** Ratis does the consensus, over a transport of our own on Netty. Commits resume within about 0.5 s of losing a leader, at the median. The choice against Ratis's own transport was made by reading its source, and not by measuring it.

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

## A coordinator that heard the leader and could not call it

**Outcome:** one way to cause this was reproduced and removed, and a coordinator in that state now says that it is
out of touch, whatever the cause. That it was the cause of the failed run is inferred, not shown.

A [fault test](../docs/how-to/fault-tests.md#live-input) broke the deadline: answers came 21.9 s after the close. From the moment that a paused
leader resumed, every append and every read of the log at it timed out, until it was killed 20 s later. It
applied entries, said that it was ready, and logged no error. It was given a third of the answers to propose.

Our first guess was that `LeaderRequests` had lost its periodic review. But a request's first attempt does not
need the review. Entries and heartbeats arrive on connections that the leader opens, while appends and reads
leave on two that the node opens itself. So all of its own connections were down, and stayed down. One periodic task
reopens them, and an executor ends a periodic task for good, silently, when it throws.

It could throw. After a freeze every lane is found silent at once. The task then reset the bulk lane from the
control thread, while the bulk thread was closing the same socket, and setting `SO_LINGER` on a closed socket throws.

| attempt to reproduce it, on the old code | result |
| --- | --- |
| 14 more `pause-leader` faults | not seen |
| 165 freezes of a leader for 1.6 s, with requests queued; in 44 it was restarted afterwards | not seen |
| 40 freezes of one process with 96 links | not seen |
| `LinksTest.aLaneCanBeAbortedWhileItsOwnThreadClosesIt` | `ChannelException: Socket is closed` |

A socket is now reset only on its own thread. The periodic tasks for links, heartbeats and requests log an exception and go
on (`Periodic`). The same fault test then passed, with a longest wait of 1,095 ms. One pass says little about so rare a fault.

The larger mistake was that being in touch tested one direction only.

| option | why, or why not |
| --- | --- |
| Watch for appends that time out | It finds out only when answers are already late. It also blames every node for a leader's slow disk |
| Ask whether the lanes to the leader are open | It misses a lane that is open and stuck, and a blocked thread |
| Append an empty entry at intervals | Syncs on every node, all the time |
| **Send a probe the way that a proposal goes, and write nothing** | It tests just what is this node's own: its thread, its idea of the leader, and its bulk lane |

A probe leaves every 100 ms. A node that has had no probe or proposal answered for 1.5 s is out of touch, so it is not ready, and
it leaves the view as unfit while others are in touch. A node that resumes in this state never enters the view.
A fault that begins just before a close can still hold up that epoch's answers for the 1.5 s and the view's 280 ms of suspicion.

## How long a hand-over holds up appends

**Outcome:** at most 257 ms with up to 5% loss. **With 30% loss, 5 of 21 still exceed the 720 ms that the time budget allows
for an election.** The worst fell from 3.1 s to 1.3 s.

A leader that is out of the view gives up the lead. Ratis refuses appends until the successor has every entry and has been told to
stand, and both need the links that are at fault. After 700 ms it gave up, and was asked again at once.

`HandOverBench` drops packets to and from the leader, asks it 300 ms later to yield, and takes the longest wait of the
followers' appends from then on. Loopback, so no round trips; four clusters at once on 3 cores of a 32-core AMD EPYC VM with a load average of 6 to 28.

```
sudo unshare -n sh -c 'ip link set lo up mtu 1500 gso_max_segs 1 && mvn -o verify -pl coordinator -am -Dtest=None \
  -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=HandOverBench -Dfailsafe.failIfNoSpecifiedTests=false -Dlog.trials=7'
```

| | loss | trials | median | worst | over 720 ms |
| --- | --- | --- | --- | --- | --- |
| Ratis's hand-over, repeated | 30% | 21 | 897 ms | 3,109 ms | 12 |
| Step down if it has taken 150 ms, and do not stand for 700 ms | 30% | 14 | 951 ms | 8,225 ms | 8 |
| **The same, but reset the links, and do not stand for 2 s** | 30% | 21 | 515 ms | 1,336 ms | 5 |
| | 5% | 21 | 50 ms | 211 ms | 0 |
| | none | 7 | 44 ms | 257 ms | 0 |

Stepping down alone made things worse. TCP went on delivering the old leader's heartbeats, each of which put the election off,
until the old leader stood again and won. A reset discards them. The leader steps down only if the others that it has
heard lately are a majority without it; otherwise it asks for a hand-over as before.

In the two slow trials that we traced, both followers stood at about the same time, and the election waited for replies from the
lossy node. That remains. A first run of the old code, with only 1.5 s between trials, gave a worst of 82 ms with no loss, 103 ms
with 5% and 2,084 ms with 30% (10 trials each), so with little loss the change gains nothing, and may cost an election on a busy machine.
We set that run aside because `Loyalty` slows elections that come in a row.
