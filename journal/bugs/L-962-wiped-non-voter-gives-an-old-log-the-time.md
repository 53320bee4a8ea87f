# L-962. A wiped non-voter let an old log publish

**Fixed.** After a suspect start, only a mark that every roll call is held to keeps the proven time.

## How it showed

A model that read the fix of [L-911](L-911-a-mark-carries-the-time-to-an-old-cluster.md) suspected it, and another reproduced it on real processes. A sole voter rebooted on an old disk, and waited for its switches.
A non-voter whose machine had kept running was wiped and started. A published `ok` revision 0 became `no_data`.
That happened with the mark of a later cluster, as suspected, and also with a mark of the same cluster, which nobody had.

## Cause

The non-voter followed the old log, and passed on the time in its mark. That ended the wait for the switches.
L-911 dropped the time only if the disk held another cluster's log. And the commits in a non-voter's mark stop no roll call that it has missed.

## Fix

A node that claims a new run keeps the time only if the cluster is new, or if it is a voter whose mark has a commit of this cluster. That rule replaces L-911's.

Keeping the non-voter out until the log reaches its mark was not built: an old log can grow past any position.

## Test and cost

`CarriedTimeTest` now runs the simulated cluster up to the node's admission, and has both cases. They and L-911's fail without the rule. In both runs on real processes, the answer now stays a 503.

If the voters reboot while the switches are away, a non-voter that has lost its disk no longer ends their wait.
