# R-10. Coordinators that are short of processors miss the deadline

**Open.** Where other processes take most of the coordinators' processors, as thousands of newly started switches on the same machine do, the log keeps losing its leader. Answers are then late by seconds.

## How it showed

With 4,000 switches on one machine of 32 cores, one coordinator was killed just after the first queries. Answers took up to 8 s, and some were `no_data`. With cores of their own for the coordinators, they took under 3 s.

## Cause

For five epochs the switches' optimizing compilers take half of the machine. The coordinators stall for longer than the log's election timeout, and take each other for faulty.

## Fix

Coordinators that mostly keep stalling now count as overloaded, and then keep their switches and the lead. A late merge no longer holds up an answer ([K-4](K-4-a-merge-has-no-deadline.md)).
In six simulated runs with stalls, switches moved 42 times in place of 87, and answers were still late in four. The run with 4,000 switches was not repeated.

Next, lengthen the log's election timeout in an overload, bound the compilers' share of a host, and give coordinators priority over switches in the lab and in the service units.

## Test

`KnownGapsTest.coordinatorsThatAreAllShortOfProcessorsKeepTheDeadline` is marked as expected to fail.

## Cost

In such an overload, a coordinator that really has frozen keeps its switches for 2.25 s.
