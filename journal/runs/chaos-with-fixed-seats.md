# The first chaos runs with fixed seats

**None of the three passed.** Each broke only promises of time, and none lost or changed anything. Each had four cores, which other tests shared: a coordinator took up to 50 s to start.
That is the likely cause, but it was not traced, and no run was repeated on idle cores.

| run | load average | broken |
| --- | --- | --- |
| `lab chaos`, seed 3, three voters, 25 queries, 14 faults: the six new kinds, `forced-start`, `revoked-coordinator`, and six others of disks, kills and clocks | 89 | `DEADLINE`, 3 of 143, at most 3,838 ms; `OVERDUE`, 18 of 89 |
| the same with seed 5 and five voters: `reboot-all`, `clock-majority`, `reboot-on-old-disk`, `replaced-machine-wakes`, `forced-start` | 126 | `DEADLINE`, 1 of 74, at 3,034 ms |
| `lab/campaign`, only its first cluster and four faults | 88 | `CONTRIBUTORS`, 1 of 37: one switch missed a revision 0 in a storm, with no fault |

An earlier run with five voters was stopped in its sixth fault to free the cores, and was not checked. The whole campaign is still to be run.
