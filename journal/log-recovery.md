# Recovery from empty, old and corrupt disks

**Outcome.** A restarted coordinator does not vote until it has evidence that its disk is current. Removing any of the three rules lost acknowledged commands. The price is that a bare majority can stay down until an operator steps in.

Crash records, histories and the voting window have since given way to [fixed seats](recovery-with-seats.md).

## The problem

In the design trials, three Raft libraries all lost acknowledged data when a node returned with an
empty or old disk while the only current node was away. [docs/recovery.md](../docs/recovery.md) has the
rules that we chose, and their limits.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Rejoin under a new id, as a listener | Safe for an empty disk, but nothing says that a disk is *old*. It also needs a majority to change the members, so it cannot start a whole cluster |
| Every start is a recovery, and needs a working majority or all voters | Safe, and our base. But with two of three killed and one restarted, it waits for the third |
| Add stamps: sync a counter several times a second, and let a survivor vouch for the last that it heard | Syncs while idle, and still misses what was acknowledged after the last stamp |
| Let any witness vouch for a restarting node's own disk, so that it need not account for the third | Unsafe: it can return through one witness while the other is cut off, and the second then vouches for a stale copy |
| **Announce each promise before making it; a survivor that saw the stream end speaks for the dead** | No sync, no round trip, and no gap |

A first draft let a recovering node vote for any log as new as those of a majority that it had polled.
On paper that fails with five voters: the old leader may still count the node's forgotten
acknowledgement, and may not be among those polled. So without a full roll call it does not vote.

## Tested

`RecoveryIT` and `MembershipIT` run named cases on real processes. `RandomFaultsIT` kills, stops,
freezes, wipes and rolls back any number of nodes at once (at most a minority of disks) while all write
and read. It checks that the cluster returns unaided, that every acknowledged command is in its place,
and that no read misses one. It ran 163 rounds with no failure: seeds 1, 3, 5 and 6 with three voters
(25, 40, 25 and 18 rounds), and 2 and 4 with five (20 and 35). Only seed 6 ran on the final code.

```
mvn verify -pl coordinator -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=RandomFaultsIT -Dfailsafe.failIfNoSpecifiedTests=false -Dlog.rounds=35 -Dlog.voters=5 -Dlog.seed=4
```

To see that the rules are needed, we removed each in a copy, along with the tests' checks that a node
*waits*, and kept only the check for loss:

| removed | result |
| --- | --- |
| accounting for every voter | acknowledged commands lost |
| the floor on votes | acknowledged commands lost |
| the check that a log reaches the last promise of the dead | acknowledged commands lost |

On the whole product (32-core AMD EPYC VM, heavily shared), a coordinator was ready 3.5 to 7.8 s after
its process was started, whether its disk was good, empty, or had a bit flipped in every file. After a
full disk it was ready 0.3 s after room was made. Real power loss and slow disks have not been tested.

## Bugs found

| found by | bug | fix |
| --- | --- | --- |
| starting the product on a full disk | The process exited, so it did not recover when there was room | It says so, and waits |
| the output of a removal | Ratis closes a removed server by itself. Our `close` then returned at once, and the restart met the old one's file lock | Wait for it to finish closing, and treat it as no error |
| reading the store's code | The store waits for a disk that refuses writes. On a leader that would stop all acknowledgements while heartbeats went on | A leader that applies nothing for 1.5 s hands over |
| review | One flipped digit in the `era` file would pass for a later history, and stop a start of the whole cluster | It is written twice |
| the output of the failover trials | In 2 of 8 freezes the thawed leader stalled for 5 s. It steps down holding the server's lock, and waits for its appenders, which may need that lock. No test checked for this | It does not wait for them: 0 of 12. `RecoveryIT` now checks |
| a run on 2 cores | A brief pause of one follower deposed the leader | See [the transport](log-transport.md) |

Traps that we found in Ratis's source, and avoided without having seen them bite: it does not sync a
snapshot that it receives; it acknowledges a resent entry before that is on disk; a sole voter elects
itself with no message that could be refused; and an exception on its applying thread can keep it from
closing.
