# The promises under faults, at `eb42b7bc`

A model that had not written the code recorded clients through faults, and checked the record with checkers of its own. Each node was an unchanged process. Its four cores were 70 to 100% busy, at load averages of 30 to 210 on 32 cores, so **these runs say nothing about the deadline.**

**No answer was untrue, changed or absent, and nothing acknowledged was lost,** in the runs that could be judged. It found [PF-4101 to PF-4105](../bugs/README.md).

| run | fleet and faults | counted exactly |
| --- | --- | --- |
| r2 | One switch dead and one 15 s behind, heaps of 256 MB, tenfold surges; 15 rounds of faults | 5,781 answers and revisions, 42 points, 49 percentiles and 421 notices. The closing comparison of streams and audit logs did not run, by a mistake in the recorder |
| r3 | One switch dead, heaps of 256 MB; 9 rounds | 2,032 answers and revisions |
| s1, s2 | One switch dead; 20 cuts, pauses and kills, also of all coordinators with `reports/` deleted; 379 queries and 447 edits | 14,993 answers and revisions with 106,302 keys, and 211 points |
| r1 | One dead and one 20 s behind; 17 rounds | **Void.** The recorder retried old lists after their keys had expired, which rightly saved them again, so 336 answers differed from its count |
| batches | 6 batches of 400, each sent to three coordinators under one key while the leader was killed or paused | The replies were the same, and each query was saved once |

The checker of s1 and s2 flagged all 14 kinds of query when an interval of each was doctored. The checks that were added for the other runs were not tried so.
Two cases in s1 were judged right and then excused: a filter that nothing can pass counted a switch that lacked `out_if`, and an ambiguous `key=` got 400.

Known bugs showed too, matched by symptom: PF-3003, W-2, PF-18 and PF-304, and on full cores R-10, K-44, K-17 and T-402.

Not reached: sites, five voters, sampled input, and steps of an hour.

## Leads

Seen:

- A restarted switch was absent from revision 0 of three epochs in a row, while its link to its home was cut. Revisions had it.
- Once, admission chose an epsilon of 0.4 for a range. Whether 0.25 would have fitted was not checked.
- On SIGTERM, a request in progress logs `event executor terminated`. No client got a 500.
- A merge failed with "a scanner had yet to hear of the last revision", just after a last resort. The epoch was answered.

Only read:

- Epochs that stay open keep every version of a list in the plan, and no limit counts those.
- Raising a limit frees a window's room in admission at once, though it is counted at the old limit for its whole length.
- After a filter was changed and changed back in one epoch, a late revision may state an earlier start than revision 0.
- A query is checked against a list's newest version, but may begin under the one before, which can lack its column.
