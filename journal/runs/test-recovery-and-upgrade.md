# Recovery, signed revocations and the upgrade from `2fe60105`

A model that had not written the code ran these once each, on four cores of a shared machine.

## The upgrade

It ran at `816c05f1`, before the fixes below, with three coordinators and four switches, at a load of 50 to 90. It says nothing about timing.
The old build was given eight standing queries with windows and an edit, two lists, tokens, two revocations, revisions, an incident, and a firing alert whose webhook replied 503.

- Every coordinator had the same replies and stream events after the upgrade, after an emptied disk, and after a reboot of all. No query had a gap.
- A window of five minutes went on. Its bounds held the sums that were counted from the traces.
- The alerts kept their ids. The webhook that had been down got its alerts in order, with its path and token.
- The coordinators refused old switches, and named them. The old switches logged nothing about that. The message's advice was wrong for adjacent releases, and has been changed.
- The old build refused a converted directory without changing its log, and refused a new backup. A new snapshot was not tried.
- Going back to the copies by a forced start worked, with the switches' state directories as the new build had left them.
- Signing the old revocations replaces the hash secret. A distinct count over 30 s was `degraded` for six epochs, and said why.

## Power cuts of all voters

These ran at `c734013d`, with three switches and a client that added a query each second, at a load of 9 to 27.

| | with traffic | with empty traces |
| --- | --- | --- |
| all switches running | held | held |
| one old disk | held | held |
| one empty disk, and two switches of three | held | held |
| one switch of three | nothing was published, and reads were 503, until a second returned | not run |

No acknowledged query was lost, no id was reused, no answer changed, and there was no gap. One query's answers were checked against the traces, and had every running switch in revision 0.
In the two cuts that could be timed, answers had caught up 15 and 16 s after the processes were started.

## Tests that the change could affect

Twelve methods passed at `816c05f1`: eight of `HistoriesIT`, `FalseProgressIT`, and `ChaosIT`'s revoked coordinator, replaced machine and forced start.

## Found by reading, and fixed

Each has a test that failed without its fix, and none was run on real processes.

- [L-971](../bugs/L-971-one-faulty-node-stops-all.md): the receipts of one faulty coordinator could stop all the others.
- [G-971](../bugs/G-971-revocation-lowers-a-promised-envelope.md): a revocation in a quiet hour lowered a promised envelope.
- [O-971](../bugs/O-971-restore-without-revocations.md): a restore without `--dir` revived revoked certificates.
