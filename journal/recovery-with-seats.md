# Recovery with fixed seats

**Outcome.** Recovery no longer guesses who died, which machine is a voter, who the voters are, or which history wins. [docs/recovery.md](../docs/recovery.md) has the rules.
The main code of `consensus` went from 9,860 lines to 8,770. The price: with three voters, a reboot beside an absent voter waits, and the number of voters changes only in a planned stop.

## The problem, and how we knew

At `d24b93b8`, with default settings and real processes, L-24 lost 24 of 27 acknowledged entries, and L-25, L-26, L-27 and L-32 each lost 3 of 6.
Patching had not converged: `consensus` had grown from 5,500 lines to 9,860, and the open bugs from 30 to 62. None of the losses came from [the roll call](log-recovery.md). Each came from evidence that was allowed to stand in for an answer.

| guess | its evidence | broke in | replaced by |
| --- | --- | --- | --- |
| who died | a FIN, and a refused connection | L-26 | each node's own mark, on tmpfs |
| which machine is a voter | addresses | L-32, L-40 | runs |
| who the voters are | the log's members, and configuration files | L-25, L-27, L-48, L-49 | fixed seats |
| which history wins | a clock's number, and a lineage | L-40, L-43 | cluster ids, and an operator's order |
| who lies | anchors, and whose word a log rests on | L-2 | nothing: coordinators do not lie |
| no election is still open | a window of 400 ms | no known bug | runs |

## Options

- **Plain Raft, or another engine.** One old disk loses data, in 9 steps of the model (`SUSPICION`).
- **A disk id for each voter, as in Kafka's KIP-853.** It catches empty disks, but not old ones. By reasoning only.
- **Changes of voters through learners.** It would keep L-25, and Ratis's stall in L-48. By reasoning only.
- **Every start suspect, with no mark.** Safe, but one dead voter and one restarted process would stop the cluster, which crash records had prevented.
- **Every pause suspect.** It would close limit B, and one stall beside one dead voter would stop the cluster.
- **Chosen:** fixed seats, suspect starts, a mark in memory, and runs.

## Choices in building it

**The crash vector goes with every message,** at 77 bytes for three seats. The first plan sent the table whenever it changed, ahead of any further message. That needs state and an order of sending on each connection, and this needs neither.

**The table is synced before a poll is answered or counted,** and not before every message that follows a change. Refusing a lower run is safe at once. Waiting for the sync would have held up heartbeats whenever a voter reboots.

**Clocks are checked on every message,** and not only in polls: a machine that is put back could vote before its next poll. A bare timestamp cannot tell lost time from a message that waited in a frozen process's socket.
So each message echoes the receiver's time, as in NTP. A caller therefore waits for one message from the other end, and the port drops a caller that is silent for 3 s.
The offsets are kept in the mark, so they outlast a restart of the observer. A machine whose connection survives being put back is only caught if it lost more than that silence and the 500 ms together.

**The mark is written with `write`,** and not through a mapping. A kill cannot land inside one write of less than a page, and a full tmpfs gives an error at the start, not a signal later. Its cost was not measured; it replaces a hop to another thread and a TLS write to each peer.

**The voting window is gone,** and with it the second asking for votes on slow disks. A candidate stops counting votes once any seat has changed hands in that election.

**A new cluster's disks are *new*, not blank.** Otherwise its first roll call would find most disks lost. An empty disk becomes new only while no voter has caught up.

## Where the rules were mended

- **A displaced disk counted in no roll call.** Seeded faults against the real code stalled with two seats (seed 46) and four (seed 59): the caught-up voters were no majority, and the displaced one never got a vote. The model has no liveness, so it could not show this.
  The first mend let caught-up voters vouch only for the node that asks. Seed 649 of four seats still stalled, since the displaced disk then kept a rebooted voter from voting. An admitted displaced disk now counts for everyone, beside enough caught-up voters. The model has the same rule.
  Calling it blank on admission would have been simpler. But a machine that wakes by itself could then complete a roll call while its successor's disk held the only copy of an entry.
- **The mark also keeps the last commit, and the disk ticket.** Without the first, disks that were all put back went on silently, though their machines knew better. Without the second, a copy from before an emptied disk was displaced by a disk that no longer existed.
- **Two emptied disks needed an operator,** where crash records had let the third go on. They no longer do if both machines kept their marks, and the last disk reaches every commit in them. The first form excused each such disk by itself. That was wrong: the other may have been the leader, and alone in knowing of a commit.

The last two are not in the model, whose faults never erase the last copy of a commit. `ScriptedFaultsTest` has them.

## A leader that could not apply

The test of L-47 failed once for another reason. A node that had not caught up, and could not apply, won an election and kept the lead for good. Only caught-up nodes checked whether they held up the log, as at `d24b93b8`.
Every node now does. One that steps down for that reason also stands aside, for longer than the others withhold their votes. The test was not changed.
`MembershipIT.aNodeThatHasYetToCatchUpDoesNotKeepALeadThatItWins` has the case.

## Wrong guesses, found by reading

- An empty disk gave up its claim whenever a poll failed. But a claim makes the others sync, so on slow disks its first poll would always fail.
- A node hung up on any machine that did not hold its seat. Machines that had all moved would have hung up on each other. It now does so only if someone hears the holder.

## What was run

The model, with the mended rule. Bounds are as `SeatModelTest` takes them. States are 64-bit hashes, a request and its reply are one step, and snapshots are left out.

| bounds | no loss in |
| --- | --- |
| `allow=MEMORY_BACK` | all 355,115 states |
| `allow=NEW_MACHINE,CLONE` | all 15,448,980 states |
| `entries=1 stands=1 allow=NEW_MACHINE,CLONE` | all 448,672 states |
| `faults=1` | all 165,575 states |
| `faults=2 disks=2` | all 7,449,224 states |
| `faults=2 entries=1 stands=1 allow=NEW_MACHINE order=C:NEW_MACHINE,A:FIRST_DISK` | all 3,657,118 states |
| `faults=3 entries=1 stands=1 allow=CLONE claims=0 order=C:CLONE,B:REBOOT,B:FIRST_DISK` | all 4,399,390 states |
| `seats=2 faults=2 allow=NEW_MACHINE,CLONE,COPIED_DISK` | all 3,832,330 states |
| `seats=5 entries=1 stands=2` | all 9,993,171 states |
| `terms=3 entries=3 allow=COPIED_DISK` | all 16,497,827 states |
| `faults=4 disks=3 allow=COPIED_DISK,NEW_MACHINE,CLONE terms=3 entries=4 claims=4` | 1,000,000 random walks |
| `seats=4 faults=4 disks=3 allow=COPIED_DISK,NEW_MACHINE,CLONE terms=3 entries=4 claims=3` | 200,000 random walks |
| `seats=5 faults=4 disks=3 allow=NEW_MACHINE,CLONE terms=3 entries=4 claims=3` | 200,000 random walks |

Each of ten weakenings loses data, in 9 to 18 steps. One poll in place of two takes three faults to show, so deeper flaws may remain.

`SeededFaultsTest` runs the real `Recovery`, `Seats`, `DurabilityMark` and `VotePolicy` under a small Raft, with late and lost requests and replies. Ratis, the sockets and the supervisor are not in it.
At `5fd9157d`, 40,000 histories of 60 steps each, with two to five seats, lost nothing. In 15,000 of them, machines were put back with their memory. To see what the tests can find, the real code was weakened:

| left out | 150 seeds fail | scripted faults fail | `RollCallTest`, `TwoPollsTest` or `VotePolicyTest` fails |
| --- | --- | --- | --- |
| comparing the disk with the mark | no | yes | no |
| the minimum log | yes | yes | yes |
| hearing every seat | yes | yes | yes |
| refusing lower runs | yes | yes | no |
| the second poll | no | no | yes |
| dropping an ended run's vote | no | no | yes |
| displacement | yes | yes | yes |
| monotonic time | yes | yes | no |

On real processes, the test of L-24 fails without the check of clocks, and that of L-47 without its fix. `RandomFaultsIT` passed ten rounds with five voters, with and without reboots. Failover and append times were not measured again.

## An order to join that was never obeyed

`FixedSeatsIT.bothLogsAreKeptIfThreeRebootedMachinesReviveTheirOldOne` failed once in CI, and its log was lost. Reading gave one way for it to hang.
A node obeyed `join` only on a *reply* from the new cluster. If the founder had moved, and the node was stopped before it heard of that, it polled the old address for good, while the founder polled it in vain.
`anOrderToJoinIsObeyedThoughOnlyTheFounderKnowsItsAddress` stages that, and hung. A node now also heeds those that poll it. Nothing was lost either way.
That this was the failure in CI is inferred. The lanes now end with each failure's first lines.

## The rules in detail, at `ef18d310`

**2. Every start is suspect.** A starting node polls the others twice, and counts only second answers. It takes no part until one of these holds:

- Caught-up voters answer from 2 of 3 seats, or 3 of 5. It follows, without a vote.
- Every seat answers: a *roll call*. It votes only for a log as new as the newest. The roll call fails if anyone knows of a commit beyond that log, or if most disks, or all but one, are empty and one of those has lost its mark too.
  The switches are asked as well. Each keeps a *receipt* for the last commit that its home told it of, and the voters listen for those for 5 s. If no voter has its mark, they go on listening until a switch connects.
  One receipt beyond the newest log fails the roll call. A receipt carries an HMAC under a key that only the log holds, so no switch can make one up. It also has a hash of the log, so an old log cannot outgrow it.
  If every coordinator has rebooted, they then publish nothing and add no query until most switches are heard. At any time, one such receipt stops the coordinator that is shown it, even if its switch is not enrolled.
  During that wait, a read that a later entry could have changed is a 503, and so is a change of alerts, or a request with an unknown token. Published revisions are still served. So are the status, switches, certificates and revocations, which may be old.

It enters the highest term that it heard, and never votes in it. It is *caught up*, and serves, once it has applied an entry that it proposed.
A damaged disk counts as empty, and its files move to `set-aside/`. Closed connections, addresses and configuration files prove nothing.

**3. Memory outlives the process.** Before a node votes, acknowledges or commits, it raises its *durability mark*: a private file on tmpfs, in `$RUNTIME_DIRECTORY` or under `/dev/shm`.
If the next process finds a caught-up mark, and its disk reaches that mark, the restart was only a pause, and rule 2 is skipped. A reboot loses the mark, as does a container's restart that loses the tmpfs.

**4. A seat has one run at a time.** A suspect start takes a higher *run* number, once it would be admitted and nobody still hears the seat's holder.

- Every message carries the highest known run of each seat. A lower run's messages are refused, and its votes stop counting. Nodes sync those numbers, in `log/seats`, before they answer a poll.
- Most seats must learn of an empty disk. It outranks all runs of the seat's earlier disks. One of those that returns is *displaced*: it counts only if caught-up voters admit it.
  It claims the seat only after 15 s in which they called it, and none heard its successor. Once the successor's address is announced, they call no other.
- Every message carries its machine's monotonic time. A peer ends a run whose clock has lost 500 ms, beyond a drift of 0.1%. That machine was suspended, or put back with its memory.
  A node also ends its own run if the hypervisor says so, through a readable `/dev/vmclock0`.

### How damage is found

| in the data directory | is held to |
| --- | --- |
| log entries | each entry's checksum. Only a *torn write* is cut off: an unfinished entry, followed by zeros to the end of a sector or of the file. Any other bad entry is damage |
| snapshots | their list of checksums, at each start and at both ends of a copy. The store's files must also pass RocksDB's own checksums before they are listed, received or loaded |
| `history/` | a checksum for each step, at each read. A bad step is copied again |
| `store/` | RocksDB's checksums, at each read. It is made anew from the snapshot and the log at each start, and when a snapshot finds a bad file in it |
| `log/history`, `log/seats` | a second copy of their line |
| `log/trail` | its checksum. If it goes beyond the log's end, or the log is damaged, a roll call waits for a disk that has those entries |
| `raft-meta.conf`, the members | the seats, and the entry that it was copied from while the log has that |
| `raft-meta`, the term | the durability mark, or else the terms that rule 2 hears. Its vote is never used after a start |
| `revoked`, `reports/` | the signature or checksum of each line or record. Other coordinators make up for a bad one |

### Catching up by snapshot

A node that needs purged entries is sent a snapshot, which both ends check. The leader keeps it for that node, unless progress stops for ten minutes or the leader runs short of room.
A receiver drops its log if that has another entry in the place of the snapshot's last. A start drops the entries of other terms beneath the snapshot.
A receiver without room deletes `set-aside/`, and then its own log, if that ends before the snapshot. It still elects no log older than the one it had.
