# The states of load

**Outcome.** Load has one owner, `LoadMonitor`, and four named states. `PeerMesh` went from 855 lines and five jobs to the connections alone. No remedy was shown to be useless, so few were deleted.

## The problem

Each overload had added a timer or a flag. `PeerMesh` had five overlapping hold-down timers, and a coordinator's statement had eight booleans. Nobody could say from a log which state a cluster had been in.

## What it is now

| class | its one job |
| --- | --- |
| `PeerMesh` | connections and messages |
| `Statements` | the latest `LinkState` of each coordinator, relayed ones too |
| `FailureDetector` | late links, the view, and the one timer for staying out of it |
| `LoadMonitor` | this node's shortages, and the cluster's `Load` |
| `SpareCopies` | who is sent which copy, and how fast |

- A statement has four fields in place of eight flags: how its log stands, why it asks to be out, and a shortage each for its processors and its link. A shortage is brief or lasting. `strained` was only ever the union of others.
- The timers for a hold-down, starved workers and a narrow link are one. The two for processors remain, as the times of the last brief and the last lasting shortage.
- The state is logged with the view, and when it leaves or regains `NORMAL`. Logging every change gave several lines a second on paced links.

## What was kept, and why

These are reasoned from the earlier runs in [the deadline](deadline.md), and were not tried again.

- **Brief and lasting shortages.** With one kind, a single stall of a shared host would make the cluster wait 2.25 s for a frozen coordinator during the next 5 s.
- **Three brakes on spare copies.** The window handles long queues, the rate handles queues shorter than two frames, and the overdue rule handles lost heartbeats.
- **Paced links beside the state.** A cluster can be paced and congested at once, and the cutoff follows the first.

## Runs

`lab/narrow-links 9 3` ran twice, on a machine with a load of about 45. On five cores no epoch was late, and each had all 60 switches.
On two, where epochs on ample links already took 1.3 to 2 s, none was late but 8 had too few switches. Each run left a coordinator out once.

`lab/overload` needs eight cores, and ran once on five. **It did not finish.** The mix was still being submitted when the links were capped, and at the storm's start no coordinator led the log, so the script had nobody to kill.
The log had its majority back about 2 s later. Whether too few cores explain that, or it is a regression, is not known. Run it on eight.

## What remains

Load can still make healthy coordinators leave each other out, for as long as they have not yet told each other of it: the first stalls (R-10), and the first second of a link that has become narrow (K-3).
One coordinator cannot tell a general shortage from one peer's fault until the others have spoken.
