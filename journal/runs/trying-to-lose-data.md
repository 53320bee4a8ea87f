# An hour of trying to lose data

A tester who had not written [the new recovery](../recovery-with-seats.md) struck real processes.
**With one, three or five voters, no acknowledged change was lost and no answer changed.** Two bugs in cluster time were found and fixed. With two voters, data was lost in a way that the contract does not excuse and no node can detect.

## Method

The recorder is a Python script that shares no code with the product, and is not kept in the project. It starts `lab up` with six switches on its own small IPFIX traces, and restarts processes by their `command`.
Three writers submit, edit and cancel queries on any coordinator, and retry with their idempotency keys. A fourth renames a switch, to fill the log. Each coordinator has a reader and a stream, and one more stream changes coordinator.

It checks that every acknowledged query and edit is listed, that every epoch has the same answer on every coordinator, of the right version, and that none comes before its close.
It checks totals and keys against the traces, the streams' order, and retried changes. It checks the deadline and the contributors only in the last few epochs, after the faults.

Two to four labs and a build shared four cores, with the optimising compiler off. A restart took 10 to 70 s, so **these runs say nothing about failover times**. The load is that of the whole machine, which has 32 cores.

## Every run

The first eleven ran `c1fb2c55`. The rest ran it with the fix of `d8f4ca93`.

| voters | faults | load | changes; answers | result |
| --- | --- | --- | --- | --- |
| 3 | all killed as a snapshot appeared; pauses; kills | 75–147 | no final check | **failed**: one node was not ready within 90 s, with four labs running. It caught up as the run gave up |
| 3 | full disks | 136–141 | | stopped before any fault, to free cores |
| 4 | a replaced machine returns, beside a lost disk | 93–147 | 110; 370 | clean, but a slow start let every voter hear of the replacement |
| 2 | the same | 84–88 | no final check | **lost queries and edits, reused 5 ids, and changed answers** |
| 3 | nine sets of wrong clocks, from 3 s to 2 h | 69–147 | 449; 1,868 | clean |
| 3 | upgrade from `d24b93b8`, one voter behind; then a format 2 disk put back, and an empty one | 70–86 | 282; 696 | **flagged**: 82 retried 201s had gained fields. The contract allows that, so the recorder now compares the first reply's fields |
| 3 | two empty or old disks at once, in seven ways | 95–160 | 162; 1,108 | nothing lost. **Failed**: 17 answers soon after the last restart lacked switches. The log shows late merges |
| 5, 3, 1, 3, 5 | resizes under load; twice all rebooted 5 s into the first start. Those that left stayed stopped | 70–160 | 188; 1,295 | nothing lost. **Failed**: one answer lacked one switch; not traced |
| 3 | restarts in turn, with stalls, while no switch runs | 59–110 | no final check | **stuck**: bug 2 |
| 3 | two fast voters, two fast switches, four switches down | 61–97 | no final check | **3,287 answers before their close**: bug 1 |
| 3 | seven ways of filling a tmpfs, with restarts and reboots | 86–121 | 480; 895 | clean |
| 3 | `recover`, then `restore`, with `join`; writers paused before each | 65–103 | 27; 25 after the last | clean |
| 3 | pauses of 75 s and 40 s, beside a dead voter | 61–78 | 211; 586 | clean; no run was ended |
| 3 | bug 1's faults | 59–71 | 68; 324 | clean |
| 3 | bug 2's faults | 58–76 | 376; 501 | clean |
| 3 | the upgrade, with another cluster's marks left in memory | 57–84 | 296; 682 | clean |
| 3 | a frozen leader is replaced at a new address, and wakes beside an old disk | 67–108 | 88; 486 | clean; both waited |
| 5 | two old or empty disks, reboots, pauses, a cut, kills amid recovery | 61–108 | 364; 1,561 | clean |
| 1 | pauses, kills and reboots | 61–106 | 138; 397 | clean |

One more ran `c1fb2c55`: the first run's seed again, with fewer labs and fewer renames, at a load of 60–120. It had eleven kinds of fault, among them cuts, pauses amid elections, and an emptied disk beside a voter that was behind. Its 732 changes and 1,589 answers were clean.

Only the first run hit a snapshot as it was taken. Not tried: non-voters, a stolen key, a machine put back with its memory, the loss of unsynced writes, and heavy traffic.

## The bugs

Both were found by reading `ClusterTime`, and then reproduced. [Cluster time](../cluster-time.md#what-failed) has the fixes. Each has a test in `WrongClocksTest` that fails without its fix.

1. **A minority of switches could vouch for fast voters,** while the rest were away. Ten minutes of future epochs were published for good.
2. **A restarted coordinator kept a peer's delayed word** for the switches' time. It refused changes while the switches were away, though every clock was right.

## Verdicts

**The two-seat loss (seed 200) is unknowable, but wider than the contract's words.** An empty disk beside the only other machine cannot tell whether that machine once had a successor.
It fits limit A, where every disk that *answers* is older or empty. The contract excuses only the loss of every disk that *held* a change, and here the successor's is whole.
Refusing would make each lost disk of two voters a forced start. So limit A now names the case, and `ScriptedFaultsTest.anEmptyDiskCannotTell…` has both histories. With three voters it takes a replaced machine and two harmed disks, by reasoning.

**Two emptied disks that kept their marks.** No flaw was found. Whoever led either has its disk or has marked its commit. On real processes they went on when the third had everything, and waited when it was 99 entries behind.

**Vouching for a displaced disk.** No flaw was found, by reading alone.

**A wrong guess.** Two of four seats can admit a node, so the halves seemed able to admit a replacement each. The simulation showed the admission, but no loss: such a node cannot vote, and two cannot elect. `ScriptedFaultsTest.halfOfFourSeats…` keeps the case.

**Limit C was stated too narrowly.** Exactly half of the switches suffice, and after all coordinators have stopped, only the clocks that they hear count. That is by reading, and docs/recovery.md now says so.
