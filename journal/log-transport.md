# The log's transport: Ratis's consensus over our own links

**Outcome.** Ratis does the consensus, over a transport of our own. We ran Ratis's gRPC transport under the same fault tests, and kept ours. The two fail over about equally fast.
But with gRPC a coordinator that had lost its disk did not rejoin, and one that had been cut off took four times as long to return. The log now shares its TLS layer with the report path.
[Elections and hand-overs](log-elections.md) have their own page.

## The problem

A commit is on the way to every answer and every acknowledgement, and must resume within 1.5 s of the
loss of a leader. Recovery also needs a port that answers before Raft starts, and a say in each vote.

## The first choice, by reading

The plan was Ratis's gRPC transport. We read its 3.3.0 source and did not build on it, so this
first comparison was reasoned. [The trial](#the-trial-of-ratiss-grpc-transport) came later.

| found in the source | consequence |
| --- | --- |
| The appender sends nothing when only the commit index has moved | Followers apply up to 75 ms late, or every commit costs a second entry and sync |
| A follower's match index never falls | The wiped follower that stayed stuck in the design trials |
| No keepalive, and no reset of a silent connection | After a long cut, TCP's backoff sets the pace of healing |
| The port opens and closes with the Raft server | Recovery would need a second port |
| A read skips its heartbeats if nothing was committed since the last round | A deposed leader that thaws can vouch for stale state |

Ratis lets its transport and appender be replaced. We did that, on Netty, and left elections, the
commit rule, changes of members, log storage and the installing of snapshots to Ratis. The price is
that `Appender`, `HeartbeatSender`, `FollowerTracker` and `transport/` are ours to get right, and that an upgrade of Ratis
needs the fault tests. Its stock client is not used: a request is sent again when the node hears of
another leader, not after a timeout.

## The trial of Ratis's gRPC transport

The trial is commit `8ad81b74`, which is in the history without its changes. There, `HIGHWATER_LOG_TRANSPORT=grpc` sends votes, entries, heartbeats and snapshots through Ratis 3.3.0's stock
transport and appender, with mutual TLS and its default settings. Status polls, durability marks and forwarded proposals stayed on our links, since Ratis has no messages for them.
So gRPC could have replaced about 500 of our 1,770 lines, and the trial needed 290 to apply the rules of recovery to it. Its port checked neither roles nor revocations.

**The fault tests.** Ours passed all 17, and later [longer runs](runs/log-under-load.md). With gRPC, 15 passed, one of them `RandomFaultsIT` with 15 rounds, and nothing acknowledged was lost. Each was run once.

- `emptyOldAndCorruptDisksAreMadeGoodByTheMajority` failed. The follower came back with an empty log and asked for entry 0. The leader kept its next index at 3,084, and the follower was still out when the test gave up after 60 s.
  This is the second row of the table above. The same test had just got over a wiped disk and an old one.
- `aFollowerThatHearsTheLeaderButCannotAppendIsOutOfTouch` failed. It waits for a message that our own heartbeats lead to, so we do not hold that against gRPC.

**Failovers.** `FailoverBench` harms the leader of five voters for 5 s, and at that moment the others propose 2.4 MB. A leader that loses packets is asked to yield after 300 ms.
`lab/round-trip` delays the packets. The machine was an 8-core AMD EPYC VM with TCP BBR. The four clusters ran at once, at a load average of 3 to 14.

```
HIGHWATER_LOG_TRANSPORT=grpc sudo -E lab/round-trip 40 1500 mvn -o verify -pl coordinator -am -Dtest=None \
  -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=FailoverBench -Dfailsafe.failIfNoSpecifiedTests=false -Dlog.trials=7 -Dlog.rest=10000
```

Milliseconds until all of it was committed, as the median and the worst of 7 trials:

| the leader is | ours, no delay | gRPC, no delay | ours, 40 ms | gRPC, 40 ms |
| --- | ---: | ---: | ---: | ---: |
| healthy | 116 / 181 | 154 / 203 | 197 / 266 | 296 / 313 |
| killed | 649 / 1,048 | 729 / 2,776 | 1,402 / 1,935 | 1,523 / 3,165 |
| paused | 481 / 676 | 614 / 694 | 1,174 / 1,552 | 1,049 / 1,331 |
| cut off | 500 / 581 | 472 / 554 | 1,052 / 1,096 | 770 / 1,123 |
| losing 5% | 249 / 311 | 157 / 279 | 1,188 / 1,549 | 1,175 / 1,540 |
| losing 30% | 780 / 917 | 822 / 1,045 | 1,552 / 1,668 | 1,658 / 2,798 |

Milliseconds from the end of the fault until the old leader had caught up. Until then the cluster can survive one failure less.

| the leader was | ours, no delay | gRPC, no delay | ours, 40 ms | gRPC, 40 ms |
| --- | ---: | ---: | ---: | ---: |
| killed (with the start of its JVM) | 5,882 / 9,036 | 11,158 / 20,174 | 6,567 / 8,953 | 10,279 / 23,533 |
| paused | 195 / 215 | 119 / 349 | 696 / 762 | 559 / 716 |
| cut off | 525 / 633 | 2,132 / 2,343 | 892 / 1,112 | 3,859 / 4,203 |
| losing 5% | 36 / 47 | 38 / 47 | 114 / 124 | 115 / 123 |
| losing 30% | 133 / 663 | 107 / 706 | 954 / 2,669 | 1,262 / 7,546 |

The rows for kills are the noisiest, because four JVMs often started together. We did not tune gRPC's keepalive or its backoff, which might shorten its returns.
We had guessed that ours would fail over faster. It does not: Ratis's election sets that time, and gRPC was ahead in several cells. **The stuck follower decided it.** It follows from the stock appender's rule that a follower's match index never falls,
so a cure means replacing the appender, which is most of what gRPC would have spared us.

## One TLS layer, and one rate limiter

The log had its own code for TLS sockets, framing and limits. It now uses `TlsConnection` and `TlsPort`, as switches and the report path do, so the wire version, the role and the limits on a port are checked in one place.
That saved less than we hoped: `transport/` went from 784 lines to 759, with more comments, and `TlsConnection` gained a way to end with a FIN, which [recovery](../docs/recovery.md) needs.

Four limits on a rate had four implementations: for a certificate on a port, for a token's requests, for late frames and for prefix lists. All now use `RateLimiter`, which is Bucket4j's token bucket with the time passed in.
A switch's uplink keeps its own pacer, because its budget is a cap on every sliding second. The first version always started full, and `PrefixListSenderTest` caught the burst that this allowed.

## "installSnapshot failed"

[A campaign](runs/fault-check-after-the-rewrite.md#in-the-logs) logged this nine times, and every coordinator recovered. A leader that owes a snapshot to a node that is down tried again every 25 ms, and sent five chunks
before it looked at a reply. If the node came up in between, it missed chunk 0 and got the others, and Ratis logged an error for each. The next attempt then succeeded. The leader also read five chunks from its disk at each attempt.

Now a probe goes first, the first chunk goes alone, and no chunk follows one that has failed (`SnapshotSender`). Our first test, which only damaged disks, did not show the error in three runs of the old code:
a node that has just answered is up. One that kills a node in the middle of a transfer (`UnderLoadIT`) showed the campaign's message in 2 of 3 runs of the old code, and in none of 3 of the new.
The campaign's logs were not kept, so it is inferred that all nine had this cause.

## Data directories of the first release

Nothing said which release had written a log, and replaying old commands by new rules could give other outcomes than clients were told. A log now states its format, and one of another format is refused and left as it is.

We formed a cluster with the code of `3041888`, added three queries and saved a backup. The new coordinator refused one of its directories with one line that says what to do, and the log's files were unchanged.
The backup was restored into a new cluster, where the queries had their ids and gave `ok` answers, and the old token worked.

## Our transport, as first measured

Three processes on a 32-core AMD EPYC VM, shared with other work, over loopback, with syncs on.
Milliseconds, median / worst. The failover figures run from the fault until 1.5 MB more is committed,
and the new leader has often just been restarted, so its code is cold.

```
mvn verify -pl consensus -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false \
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
[with the other bugs](log-recovery.md#bugs-found), fixed before the last column. None of these runs was on an
idle machine, or with 40 ms between nodes.

On the whole product (`lab up --isolate`, `lab cut`, polling `/readyz`):

- In 8 cuts of a leader or a follower, one-way or both, it stopped being ready 0.86 to 0.97 s after
  `lab cut` returned, and was ready 0.01 to 0.56 s after `lab heal`. The other two were never unready.
- A leader frozen for 70 s was ready 0.21 s after it thawed. So were all three after a minute with no
  majority.
- With the `demo` profile and 100 queries, all 19 processes confined to 2 cores: no election in the
  85 s of steady running. There were two while the cluster formed, and two more when one coordinator
  was killed and restarted, which made one answer 2.0 s late.

## A coordinator that heard the leader and could not call it

**Outcome:** one way to cause this was reproduced and removed, and a coordinator in that state now says that it is
out of touch, whatever the cause. That it was the cause of the failed run is inferred, not shown.

A [fault test](../docs/how-to/fault-tests.md) broke the deadline: answers came 21.9 s after the close. From the moment that a paused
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
| `LinksTest.aChannelCanBeAbortedWhileItsOwnThreadClosesIt` | `ChannelException: Socket is closed` |

A socket is now reset only on its own thread. The periodic tasks for links, heartbeats and requests log an exception and go
on (`PeriodicTask`). The same fault test then passed, with a longest wait of 1,095 ms. One pass says little about so rare a fault.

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
