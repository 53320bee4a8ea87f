# R-10. Coordinators that are short of processors miss the deadline

**Open.** Where other processes take most of the coordinators' processors, as thousands of newly started switches on the same machine do, the log keeps losing its leader. Answers are then late by seconds, or on time with few switches. With 4,000 switches on one machine and no fault, that lasted for whole runs, and the last resort may prolong it.

## How it showed

With 4,000 switches on one machine of 32 cores, one coordinator was killed just after the first queries. Answers took up to 8 s, and some were `no_data`. With cores of their own for the coordinators, they took under 3 s.

After the fix of K-4, [two of three runs of `wide`](../runs/cost-of-the-first-fixes.md) fell behind in their warm-up, with no fault, and stayed behind: 2% and 39% of the switches contributed, though no answer was late.
One of three runs of `71beb445` fell behind too, on a busy host. A fourth run of the new code, on another machine, had every switch and waits of at most 500 ms.

## Cause

For five epochs the switches' optimizing compilers take half of the machine. The coordinators stall for longer than the log's election timeout, and take each other for faulty.

Why those two runs stayed behind is not known. A merge that the last resort overtakes is thrown away and made again as a revision, which may keep the next one late. A shortage of processors may also be taken for a full link.
With 1,000 switches on 8 cores, 20 s of other work did not bring it about: the last resort was not used, and all switches were back within two epochs, as at `71beb445`.

## Fix

Coordinators that mostly keep stalling now count as overloaded, and then keep their switches and the lead. A late merge no longer holds up an answer ([K-4](K-4-a-merge-has-no-deadline.md)).
In six simulated runs with stalls, switches moved 42 times in place of 87, and answers were still late in four. The run with 4,000 switches was not repeated.

Next, starve a run with 4,000 switches until the last resort is used, and see whether it recovers. Then lengthen the log's election timeout in an overload, bound the compilers' share of a host, and give coordinators priority over switches in the lab and in the service units.

## Test

`KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsKeepTheDeadline` is marked as expected to fail. No test shows the lasting loss of switches.

## Cost

In such an overload, a coordinator that really has frozen keeps its switches for 2.25 s.
