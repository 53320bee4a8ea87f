# Fault runs after the switches became witnesses

**Neither of the campaign's first two clusters passed, and neither had idle cores.** Each had four cores of a 32-core VM, which builds and other clusters shared. In both, nothing saved was lost, and no answer changed, was wrong or counted twice.

| run | commit | load average | verdict |
| --- | --- | ---: | --- |
| seed 101, three voters, 45 faults, 67,652 answers | `d81c78c9` | 64 | **failed:** `ENVELOPE` 112 of 72,264 |
| seed 102, five voters, stopped after 35 faults, 58,965 answers | between `58b4f31c` and `0e8de806` | 77 | **failed:** `DEADLINE` 37 of 697, `READABLE` 7 of 19,363, `OVERDUE` 18 of 56, `STREAM` 1, `CONTRIBUTORS` 9 of 138, `TWO_DOWN` 2 of 15, `LATE_REPORTS` 1 of 222, `ENVELOPE` 579 of 65,457 |
| seed 7, three voters, `--kinds flipped-bits,kill-at-snapshot,power-cut` | about `a58a3038` | 105 | **failed** at the power cut, which found [L-801](../bugs/L-801-copied-files-are-never-synced.md) |
| the same, with that fixed | about `c1084bd5` | 130 | passed |

Seed 101's degraded answers fell in five epochs of storms, in which switches had raised their local thresholds. Three of those were during or just after a full-size run that took every core. A shortage of processors is the likely cause, and was not shown.

Seed 102's cores were 90 to 99% busy. One failure was traced: after `replaced-machine-wakes`, five cold coordinators took 12 s to reach a leader, and then reported that they were short of processors.
The run was stopped to free the cores, and its record was closed by hand. That is the likely cause of `STREAM`, whose stalling reader had no time to finish.

The campaign is still to be run on cores that nothing else uses. Five voters seem to need more than four.
