# When an epoch is finished

## The problem

Reports that still existed were lost in five ways: [R-103](bugs/R-103-backlog-outlasts-the-window.md), [R-104](bugs/R-104-aggregators-away.md), [L-110](bugs/L-110-revisions-wait-too-long.md), [PF-303](bugs/PF-303-switch-skips-by-its-clock.md) and half of K-55.
Each coordinator guessed from its own counts of epochs how long to keep reports, each switch guessed by its clock what to skip, and the log added a margin of 61 s of its own.

[A later entry](owed-reports.md) replaced the guesses about who still owes a report.

## The design

The log's `finalizedBelowEpoch` is the one fact. Coordinators drop by it, and tell it to switches, which drop and skip by it. `UnfinishedEpochs` at the leader advances it, from a stopwatch that runs only while the cluster takes reports, and from claims: evidence that a report still waits. [merge.md](../docs/merge.md#revisions) has the rules.

## What was weighed

None of these was built or measured.

- **Keep the log's 61 s.** With one dead switch, every coordinator would hold half as many reports again.
- **Let every coordinator's stopwatch hold the window.** One that restarts every half minute would hold it for ever. Only the leader's counts, so only a leader that has just started gives epochs their 40 s anew.
- **Stop the time while disks are short.** Only finished epochs expire, so the disk would never be freed. An owed revision holds its epoch instead, until the answer is due to expire.
- **Let a switch claim epochs that it has yet to measure.** One that is too slow would then never skip, and never be on time again.
- **Claims without a limit.** One faulty switch would stop every epoch from finishing.
- **A fact for each epoch, not a watermark.** One waiting report would then not hold later epochs. But retention, retired queries and panes all go by a watermark.

## The invariant

`NoReportGivenUp` asks that each switch is in some revision of each epoch, with no excuse for the length of an outage, a cut with a coordinator, a drain or a short disk. It still excuses the loss of every copy, which is [K-11](bugs/K-11-late-reports-miss-their-revision.md). Its runs have no edits and no seals.

## Cost

- With a dead switch, reports are held for 42 s, not 40.
- After an aggregator and a switch die together, epochs finish up to ten minutes late, since that looks like a cut. Whatever waits for a finished epoch waits as long.
- A switch that falsely states a backlog can keep epochs open for ten minutes.
- `SwitchStatus`, `Downstream` and `Tick` each have a new field. Old ticks replay as they did.
