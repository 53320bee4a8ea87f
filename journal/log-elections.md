# Elections and hand-overs of the log

**Outcome.** With 30% loss, none of 63 hand-overs now exceeds the 720 ms that the time budget allows for an election; 8 of 63 did before. Over a round trip of 40 ms, a leader that is cut off is replaced in 480 ms at the median.
**One miss remains: over that round trip, a new leader needs 350 to 830 ms to commit 2.4 MB of answers, and the budget allows 150.**

## The problem

Answers wait while the log has no leader. Hand-overs from a lossy leader exceeded their allowance (below), and [`kestrel` in two sites](runs/kestrel.md) had waits of 3.6 and 4.7 s when the leader lost packets or was cut off.

## Three causes

We traced the slowest trials, and read Ratis 3.3.0 beside them.

1. **Split votes.** Two followers that stand within half a round trip both pass the pre-vote. Each sees the other's request, so now the one with the older log, or else the later name, waits a round trip (`VotePolicy`).
2. **A candidate answers only when its own round is over.** If that round waits for the node that failed, the winner's vote waits too: 66 and 207 ms in two traces. Now a candidate ends its round as soon as it hears of a later term or a leader.
3. **Ratis takes up to two election timeouts to notice silence.** A follower sleeps for a random timeout, and only then looks whether that much has passed since the last message. The default of 150 to 300 ms therefore means 150 to 600.
   We had believed that the budget's second timeout was free for a split vote. The tie-break makes a wide range needless, so the timeout is now 200 to 240 ms.

A model of that loop, with 20,000 draws, gave these times in milliseconds until one follower notices:

| timeout | least | median | 99th percentile | most | pauses of 240 ms that one of four followers notices |
| --- | ---: | ---: | ---: | ---: | ---: |
| 150 to 300 | 151 | 338 | 533 | 594 | 40% |
| 180 to 220 | 180 | 311 | 413 | 437 | 54% |
| **200 to 240** | 200 | 346 | 452 | 475 | 28% |

The price is that a round of voting must now fit in 240 ms, where a lucky one had 300. A leader that resigns also stops its heartbeats at once, and tries a transfer for 120 ms in place of 150.
`ElectionBackoff` now forgets earlier terms once one has lasted 7.5 s, so that separate failures do not slow each other down. None of these three was measured by itself.

## Measured

The machine was an 8-core AMD EPYC VM with TCP BBR, with four to six clusters at once and a load average of up to 7. `HandOverBench` has three voters, no delay and 30% loss; its command is further down.
`FailoverBench` has five voters, and was run as follows:

```
sudo lab/round-trip 40 1500 mvn -o verify -pl consensus -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=FailoverBench \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dlog.trials=16 -Dlog.faultMs=3000 -Dlog.faults=100,5 -Dlog.after=2000
```

| | hand-overs at 30% loss: median / worst | over 720 ms | a cut at 40 ms, until a small commit: median / worst | over 720 ms |
| --- | ---: | ---: | ---: | ---: |
| before | 494 / 854, 514 / 759 and 599 / 1,343 | 8 of 63 | 513 / 1,210 | 3 of 16 |
| with the tie-break, and heartbeats that stop at once | 417 / 731 and 386 / 745 | 2 of 42 | 478 / 585 | 0 of 16 |
| and ending a round early | 368 / 1,465 and 405 / 1,408 | 2 of 42 | 508 / 787 | 1 of 16 |
| **and a timeout of 200 to 240 ms** | 349 / 555, 388 / 550 and 428 / 630 | **0 of 63** | 481 / 705 | **0 of 16** |

Each pair of figures for hand-overs is one cluster's 21 trials. The last cluster of the first row ran beside those of the last row. The two trials of 1.4 s were each the first of their cluster, while 26 JVMs were starting.
These samples show no gain from the second change by itself. We kept it because the traces show the wait that it removes.

## The log's share of a slow epoch in two sites

In the `kestrel` runs the faults came at the close, and the answers were proposed about 2 s later. The election was long over by then, so what counts is the commit on the leader of that moment.
The table has milliseconds to commit 2.4 MB that are proposed 2 s after the fault, over 40 ms, as the median and the worst of 8 or 16 trials. That is the size of 2,000 queries' answers [in an earlier trial](answer-delivery.md); we have not measured it in a `kestrel` storm.
The two cells for a new leader at the larger MTU predate the narrower timeout.

| | MTU 1,500 | MTU 60,000, as in those runs |
| --- | ---: | ---: |
| no fault | 161 / 439 | 160 / 261 |
| a new leader, after a cut | 410 / 830 | 371 / 641 |
| a new leader, after a hand-over at 5% loss | 243 / 564 | 165 / 455 |
| a leader that loses 5% and stays (`-Dlog.suspicion=1000000`) | 516 / 736 | 290 / 782 |

So the log explains about 0.2 s, and at most 0.5 s, of the 2.3 s by which the cut exceeded an ordinary storm epoch, and 0.1 to 0.6 s of the 1.2 s for the loss. The rest must lie elsewhere, unless the log was much slower on those busier machines.
We take the new leader's extra time to be TCP's windows opening on connections that have carried little. Larger packets hardly help, and we did not look further.

**The worst moment is not within the budget.** When the leader fails just as the 2.4 MB are proposed, the budget allows 870 ms for the election and the commit. Seven trials each gave:

| killed | paused | cut off | losing 5% | losing 30% |
| ---: | ---: | ---: | ---: | ---: |
| 974 / 1,070 | 1,004 / 1,194 | 969 / 1,221 | 1,193 / 1,508 | 1,346 / 1,625 |

At 5% loss a leader that stayed was quicker than one that handed over in the middle of a commit. That is with BBR, which ignores losses; CUBIC was not measured.

## Only reasoned

- **An election timer of our own,** with its own pre-vote, could notice silence after exactly one timeout. It would be more of our code inside Raft, for about 100 ms at the median.
- **Telling the successor to stand before it has every entry.** That saves the failed transfer, but it loses to any follower with a longer log.
- **Followers that ignore a leader which is out of the view** would not depend on its links at all. The log would then rest on views that can disagree.
- **A large fixed receive buffer** turns off Linux's own tuning, and is capped at about 200 kB by default.

## The first work on hand-overs

After it, a hand-over took at most 257 ms with up to 5% loss. With 30% loss, 5 of 21 still exceeded the 720 ms that the time budget allows
for an election. The worst fell from 3.1 s to 1.3 s.

A leader that is out of the view gives up the lead. Ratis refuses appends until the successor has every entry and has been told to
stand, and both need the links that are at fault. After 700 ms it gave up, and was asked again at once.

`HandOverBench` drops packets to and from the leader, asks it 300 ms later to yield, and takes the longest wait of the
followers' appends from then on. Loopback, so no round trips; four clusters at once on 3 cores of a 32-core AMD EPYC VM with a load average of 6 to 28.

```
sudo unshare -n sh -c 'ip link set lo up mtu 1500 gso_max_segs 1 && mvn -o verify -pl consensus -am -Dtest=None \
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
lossy node. That remained. A first run of the old code, with only 1.5 s between trials, gave a worst of 82 ms with no loss, 103 ms
with 5% and 2,084 ms with 30% (10 trials each), so with little loss the change gains nothing, and may cost an election on a busy machine.
We set that run aside because `ElectionBackoff` slows elections that come in a row.

## A wrong guess: that Ratis's 300 ms would do for deposing a leader

In [a run on two cores](log-transport.md#our-transport-as-first-measured), the log showed a leader stepping down because its one remaining follower had been
starved for 361 ms. Giving up helps nobody there: a majority that has lost its leader elects another
without waiting for the old one, and reads here use no lease. So a leader now waits 700 ms. With one
of three dead, and the other follower stopped for 550 ms, ten times:

| | elections | next acknowledgement, median / worst |
| --- | --- | --- |
| 300 ms | 8 | 405 / 590 ms |
| 700 ms | 0 | 20 / 30 ms |

After 9 cuts of the leader, the worst wait for an acknowledgement was 590 ms before and 670 ms after.
The first column of that page's table, and its figures for the whole product, predate this change.

## Two slow-disk tests that ran out of time

Both failed in the same minutes of one CI run, on a machine that was slower than usual. Their limits, delays and workloads are unchanged.

- **Five disks that sync in 500 ms.** Eight terms in a row timed out, after 0.25 to 0.72 s. The backoff raised only the upper end of the range from which a round's length is drawn. A candidate's lower end now rises by half as much.
  The JVMs' start and the roll call had already taken 45 of the test's 60 s, so it stays close to its limit on two cores.
- **A copy of a snapshot.** The follower that writes it answers no heartbeat, so the leader's majority rested on one other node. That was 240 ms late once, the leader stepped down, and its successor began the copy again after 28 s.
  A leader now waits a second longer while it sends a snapshot. Counting the chunks' replies as heartbeats would not have helped, since each took about 0.9 s.

The first test then still failed in two runs of three. A winner was deposed after 2 s, since hearing a leader ended the backoff at once, and four more terms passed. Such a winner now waits 4 s longer for its followers, until its term has lasted 7.5 s.
Both tests were briefly tagged `timed`, for five cores in place of two. A second reader called that an easing, so the tags are gone and the tests are as they were. What each fix gains alone was not measured.
Keeping the followers' longer timeouts for that time too was tried first. It would have slowed the next failover, and a unit test forbids it.

## A leader that never stepped down

In the same run, one of two voters was killed before the last entry of a change of members was committed. The leader stayed leader for the whole minute that `MembershipIT` waited, though it said that it had no majority and was not ready.
Why Ratis did not depose it was not found, and it was not reproduced. The supervisor now makes such a leader step down after 10 s. No test stages that.

## Open: the copy of a snapshot can still run out of time

`aCopyThatOutlastsTwoSnapshotsEnds` failed once more, on five cores, for another reason. On the follower, Ratis threw "Failed to updateIncreasingly for commitIndex: 20111 -> 20109".
It takes its lock there with a timeout, and seems to go on without it, so two threads can race on a slow disk. The log restarted and rejoined, but too late for the test. This is not fixed.
The copy itself takes 55 of the test's 120 s, since each megabyte costs about three syncs.

## Syncing a directory's files together

A start syncs every file of the log, and a received snapshot every one of its own. `DurableFiles.syncTree` did that one file at a time, and now syncs 32 at once.
With five disks that sync in 500 ms, a trace then showed 28 s from the start's last sync to the first write, of the test's 60 s. The roll call took 6 s of that, in six writes of the seats, and the elections 8 s. That is one run, on two cores of a busy machine.

## The watchdog's rules, at `ef18d310`

`Watchdog` reads the log's positions every 25 ms, on a thread that touches no file. `ProgressRules` has the limits. Time in which the process was paused does not count, and an overload, a start on slow disks or a run of elections lengthens them.

| what it sees | for | what it does |
| --- | ---: | --- |
| It leads, and no majority answers | 0.7 s | steps down |
| It leads, and its disk is behind a follower's | 0.7 s | hands over the lead, at most every 15 s |
| It leads, and writes or applies nothing while another voter could lead | 1.5 s | hands over the lead, and resigns if that fails |
| It leads, and commits none of its waiting entries | about 4 s | no coordinator is ready |
| It is a candidate or has an unsaved term, and neither asks for a vote nor saves a term | 5 s | restarts the log |
| It leads, and is out of the coordinators' view, or is the only voter short of room | at once | hands over the lead |
