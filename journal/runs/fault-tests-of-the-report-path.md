# Fault tests of the report path, with lazy spare copies

All ran on a few cores of a busy 32-core VM.

| test | cores; load | result |
| --- | --- | --- |
| `lab sim --seeds 1-1000` | 5 | 2,980 faults, and no seed failed |
| `lab sim --scenario FULL_LINKS`, stopped near seed 315 | 5 | 26 seeds lacked a healthy switch in revision 0 (PF-4), 4 had a late revision, and 3 [lacked a report at their end](../bugs/K-11-late-reports-miss-their-revision.md#two-more-causes-mended) |
| the same with [switches as witnesses](../bugs/K-3-full-links-stop-answers.md#switches-as-witnesses), stopped after about 125 | 4 | 7 seeds lacked a healthy switch. Before, 12 of those seeds had failed in some way |
| `lab/narrow-links 9 3` | 5; 25 | Passed: all 60 switches, within 606 ms |
| `lab/overload DIR 4-8 9-11` | 8; 68 | **Failed for contributors.** No answer was wrong, missing or later than 2.5 s, and nobody was left out of the view. The storm's epochs had 37 to 67% of the switches, and switches dropped a few epochs |
| `lab/overload DIR 4-7 8-11`, as the guide divides the cores | 8; 71 | **Failed.** Nothing was wrong or missing, but one epoch took 3.1 s. The storm's first five epochs had 30 to 61% of the switches, and the rest 89 to 100% |

The first, second and fourth ran before the witnesses were added.
In the first `lab/overload`, the switches' process used all of its three cores, where the guide gives it four. It counted 4,000 stalls, and answers took 1.4 to 2.2 s before the storm began. The links were paced too, so the run cannot tell the two causes apart.
In the second, switches used 92% of their cores and coordinators 96%. It [once had every switch on time](../deadline.md), so a regression is not ruled out. Next, run it on an idle machine, with the homes' debug log of stragglers.

## Against `d24b93b8`, and after two fixes

These ran on the same busy VM. **`lab/overload` passed in none, and `d24b93b8` fails there too:** the four cores of each side were 80 to 100% busy, and a sixth to a third of the coordinators' time went to the compiler.
No run had a wrong or missing answer. The script cannot pass in any case while admission refuses some of its 500 queries.

| `lab/overload`, on 4 + 4 cores | load | admitted | switches in the storm's epochs | longest wait |
| --- | ---: | ---: | --- | ---: |
| half the switches and links, on 3 + 2 cores | 135 | 485 | It did not finish: the script found no leader to kill, and answers had almost no switches | |
| `b3b961e4` and reports written ahead, with a profiler attached | 130 | 496 | 14 to 35% | 3.2 s, and 4.3 before the storm |
| `d24b93b8`, whose mix took 42 s to submit, so that its run was longer | 110 | 498 | 27 to 67% | 2.4 s |
| the second again, with the merges' debug log and no profiler | 105 | 497 | 75 to 100%; all in 4 of 11 | 2.9 s |
| `527d6764`, with [one merge at a time](../deadline.md#two-merges-at-once) | 68 | 484 | 41, 67 and 79%, and then all in 7 of 10 | 2.75 s; at most 1.8 from the fourth |

The last run also had a quieter machine, fewer queries and other changes, so it does not measure that fix alone. What is left is the epoch of the kill and the next two, in which a quarter to a third of the switches are not whole by the cutoff.
It has still not run on an idle machine.

| test | code | cores; load | result |
| --- | --- | --- | --- |
| `lab sim --seeds 1-1000` | `d959526e` | 2 | 2,980 faults, and no seed failed |
| `lab/narrow-links 6 3`, and `9 3` | just before that | 2; 96 | **Both failed for contributors,** on ample links too. No epoch was late. With two cores the lab turns the optimising compiler off, and the switches fell behind. The script said that two are enough, and now says four |
| `lab/narrow-links 6 3` | the same | 4; 58 | Passed: 51 to 60 switches where 42 are wanted, within 2,714 ms |
| `lab/campaign DIR 2 101 2` | `b3b961e4` | 5; 200 | **Stopped unjudged** after 11 minutes, at faults 6 and 11 of 45. The cores were full throughout, and many epochs fell to the last resort. A cluster needs about four cores |
| seed 101 of the campaign, three voters, its first 12 faults | `d959526e` | 5; 48 | Passed: every switch in revision 0, within 1,795 ms |
| seed 102, five voters, its first 12 faults | `527d6764` | 5; 68 | **Failed:** `DEADLINE` in 1 of 185 checks, at 3,047 ms. Every other check held |

That epoch closed in a storm, 2.8 s after five newly started coordinators had regained their majority, with a core each. The last resort answered it, with 2 or 11 of 25 switches, and revisions added the rest.
That is [R-10](../bugs/R-10-cold-switches-starve-coordinators.md), and was not fixed. No cluster of `lab/campaign DIR 9 101 9` has run whole, and six of its seeds not at all.

| test | code | cores; load | result |
| --- | --- | --- | --- |
| seed 104, five voters, its first 14 faults | `d3bdb5c5` | 5; 61 | **Failed:** `DEADLINE` 5 of 300 (up to 3,568 ms), `OVERDUE` 9 of 24, `CONTRIBUTORS` 1 of 59, `LATE_REPORTS` 1 of 93, and 15 of 648 first envelopes were too low. No answer was wrong |
| `lab/narrow-links 3.5 5` | `d3bdb5c5` | 5; 34 | **Failed:** 8 to 34 switches where 42 are wanted, and one epoch at 3,179 ms |
| the same, before the change to paced merges | `b3b961e4` | 5; 62 | **Failed** alike: 5 to 35 switches, and one epoch at 3,067 ms |

**In seed 104 a healthy switch is in no revision of one epoch.** It was a storm's, and began 1.7 s before the five coordinators had caught up after all had been down. The switch counted no dropped epoch.
It was not traced. A guess is that its full send buffer discarded frames which a coordinator had acknowledged before catching up. It resembles [K-11](../bugs/K-11-late-reports-miss-their-revision.md)'s unexplained case.

## Real switches at full size

Single runs of `lab bench` at `ca39a938`, with the 4,000 switches of `wide` and three coordinators on one idle 32-core VM. No answer was wrong or missing.

| run | verdict | longest wait | switches; traffic in the storm's five epochs | switches' CPU an epoch |
| --- | --- | ---: | --- | --- |
| `storm-up --seed 774013 --warm-up 6 --epochs 9 --start-seconds 65` | passed | 2,105 ms, and 3,113 in the warm-up | 70 to 97%; 23 to 47% | 80 s calm, 130 to 142 in the storm |
| the same with the new seed 318467 | passed | 1,984 ms | 89 to 99%; 37 to 50% | 84 s; 128 to 142 |
| `--profile wide --seed 110 --switches-per-process 100 --warm-up 0 --epochs 8` | **failed** | 4,023 ms | no storm, and no switch in any first answer | the whole machine |

`storm-up` passes by its own limits, and misses the target of 99.9% of the traffic by far. The machine has 160 CPU-seconds an epoch, and in the storm the switches and coordinators use them all.
The third run is the cold start of [R-10](../bugs/R-10-cold-switches-starve-coordinators.md), with 40 new processes. The run of `lab chaos` with 4,000 switches has not been repeated.
