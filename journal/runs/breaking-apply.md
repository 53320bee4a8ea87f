# Trying to break `query apply`, parallel series and slow submissions

A model that wrote none of them used three coordinators and 16 switches (`demo`, seed 5), all real processes, on four cores of a busy machine.

## `apply` under faults

The files had a kept query on a list, an edit, a replacement, an addition on a new list, a query to prune, and three rules. One variant also had a query that is refused late, so that the run takes its changes back. A proxy passed on a chosen request, and withheld its reply.

| then | while applying | while taking back |
| --- | --- | --- |
| the command was killed | 8 runs | 2 runs |
| the leader was killed, and restarted | 3 runs | 2 runs |

No run lost a query, rule or list that stood before and that the files named, and the kept query had the same id throughout. After a leader's death, a refused run left the queries, the rules and the lists' contents as they had been. Every rerun ended with exactly the files' queries and rules, and a dry run then found nothing to do.

These runs had the fixes of what was found:

- [Files that fit in their own order were refused](../bugs/Y-9-apply-refused-files-that-fit.md).
- [An empty file pruned every query](../bugs/Y-10-an-empty-file-pruned-every-query.md).

A 25th list was refused in the rehearsal, as Y-8's fix intends.

## Series

Six concurrent readers asked all coordinators for five percentiles of three queries, at two steps, before and after the leaders' deaths. All 180 equalled the ranks of the series' own ends, computed apart, for up to 7,567 keys. So did the rarest key asked for alone, and `top`. The coordinators' series were identical.
The series had at most six points, read on two threads, so this says nothing of long ranges.

## A coordinator that is ready and hangs

A proxy answered `/readyz` and held a submission: unsent, saved, or sent on 7.5 s late. Each time `query add` succeeded at the next coordinator in 7.4 s, with its start, and one query stood.

## The changed tests

- The two of `CommandLineIT` had asserted that a refusal leaves the rest changed, which is what Y-5 reversed. The new ones assert the standing state too, and are as strict.
- `RefusedChangesTest` had lost its check that nothing is pruned after a refusal that is not taken back, since its refusal now ends the run. A new test restores that.
- `KeyPercentilesTest` still compares both ends of every key exactly, and now across parts. Its six cases of one part share one set of values, where each had its own.

The changes to incidents, the routers' file and the command's start were only read. Those to the console were not checked.
